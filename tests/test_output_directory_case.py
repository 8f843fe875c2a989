"""`haul get --output-dir` on a file system that ignores the case of directory names."""

import pytest

from harness import open_route
from harness.mounts import mount_exfat
from test_expected_failures import check_promise
from test_output_directory import save_text


@pytest.mark.privileged
@pytest.mark.parametrize("has_trigger", [False, True])
def test_exfat_keeps_the_files_of_directories_that_differ_in_case(testbed, has_trigger):
    """O16: no download replaces other content."""
    route = open_route(testbed, "udp")
    names = ["Front/0001.mp4", "front/0001.mp4" if has_trigger else "rear/0001.mp4"]
    for name in names:
        save_text(route, name, name)
    directory = mount_exfat(testbed, testbed.make_path("stick"))
    for _ in range(2):
        result = route.server.run_admin("get", "--truck=truck-1", "--output-dir", directory)
        assert result.returncode == 0, result.stderr
        texts = {str(path.relative_to(directory)): path.read_text()
                 for path in directory.glob("truck-1/*/*")}
        check_promise(sorted(texts.values()) == names
                      and all(texts.get(f"truck-1/{name}", name) == name for name in names)
                      and not any("@sha256-" in path for path in texts), f"{texts=}")
