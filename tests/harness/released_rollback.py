"""Writes two states of a server of release 0.1.1 that released_data.py does not produce.

    cd tests
    HAUL_BINARY=RELEASE python3 -m harness.released_rollback released_data/0.1.1-rollback.tar.xz

`backup` is the `data` and `export` of a server with one exported file. `continued` is the same
server later: it has saved a second file, and a prefix of another version of that file.
"""

import argparse
import tarfile
import tempfile
from pathlib import Path

from harness.export_targets import DirectoryTarget
from harness.ingest_tier import IngestTier, list_uploads
from harness.processes import wait_until
from harness.released_data import PARTIAL_FILE_SIZE, write_source_file
from harness.testbed import Testbed

FILE_SIZES = {"before-backup": 1000, "after-backup": 3000}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path)
    with (tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed,
          tarfile.open(parser.parse_args().archive, "w:xz") as archive):
        target = DirectoryTarget(testbed)
        tier = IngestTier(testbed, f'[export]\ndirectory = "{target.directory}"\nevict = false\n',
                          is_slow=True)
        [server] = tier.servers
        for stage, (name, size) in zip(("backup", "continued"), FILE_SIZES.items()):
            tier.send_files([write_source_file(testbed, name, size)])
            wait_until(lambda: all(row["export_key"] for row in list_uploads(server)), "the export")
            if stage == "continued":
                sender = tier.start_send([write_source_file(testbed, name, PARTIAL_FILE_SIZE)])
                sender.wait_for_event("committed", lambda event: event["committed_offset"] > 0)
                sender.kill()
            assert server.process.stop() == 0
            archive.add(server.data_directory, f"{stage}/data")
            archive.add(target.directory, f"{stage}/export")
            tier.start()


if __name__ == "__main__":
    main()
