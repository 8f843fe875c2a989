"""The command line of record_history.py."""
import argparse
from pathlib import Path

FAULTS = (
    "kill,terminate,pause,partition,cut_link,slow_link,wipe,restore,power_loss,"
    "power_loss_all,freeze,full_disk,read_only,corrupt,clock_step,reload,missing_archive,"
    "write_error,membership,archive_outage"
)
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--output", type=Path, required=True, help="directory of the record and logs")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--duration", type=float, default=120)
parser.add_argument("--servers", type=int, default=3, help="more than 3 use etcd")
parser.add_argument("--archive", action="store_true", help="export to a directory, and evict")
parser.add_argument("--s3", action="store_true", help="export to MinIO, and evict")
parser.add_argument("--archive-commits", action="store_true", help="with --s3; adds large files")
parser.add_argument("--archive-moves", action="store_true", help="with --s3")
parser.add_argument("--catalog-delay", help="the value of export.catalog_delay, such as 2s")
parser.add_argument("--policies", action="store_true", help="also run the clients of policies.py")
parser.add_argument("--failing-items", action="store_true", help="with --archive; checks P9")
parser.add_argument("--overload", action="store_true", help="saturate the servers")
parser.add_argument("--old-binary", type=Path, help="start with this release, and upgrade")
parser.add_argument("--faults", default=FAULTS)
parser.add_argument("--config", default="", help="TOML that follows the keys of [cluster]")
parser.add_argument("--overlap", action="store_true", help="add a second, nondestructive fault")
parser.add_argument("--forged-joins", action="store_true", help="also run `haul load`")
parser.add_argument("--probes", action="store_true", help="also run the clients of probes.py")
parser.add_argument("--disk-probes", action="store_true", help="also run disk_probes.py")
parser.add_argument("--control", action="store_true", help="no faults")
options = parser.parse_known_args()[0]
if (options.archive_commits or options.archive_moves) and not options.s3:
    parser.error("--archive-commits and --archive-moves require --s3")
if options.s3 and (options.archive or options.probes or options.disk_probes):
    parser.error("--s3 excludes --archive, --probes and --disk-probes")
if options.failing_items and (options.probes or options.policies or not options.archive):
    parser.error("--failing-items requires --archive, and excludes --probes and --policies")
