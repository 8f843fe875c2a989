"""`haul get --output-dir`."""

import os
import signal
import subprocess

import pytest

from harness import open_route
from harness.files import compute_sha256, write_random_file
from harness.ingest_tier import list_uploads
from harness.mounts import mount_exfat


@pytest.fixture
def route(testbed):
    return open_route(testbed, "udp")


def save_text(route, name, text, truck="truck-1"):
    process = route.start_client("send", "-", f"--name={name}", stdin=subprocess.PIPE,
                                 credentials=route.testbed.get_credentials("truck", truck))
    process.popen.communicate(text.encode())
    assert process.wait() == 0, process.describe()


def save_file(route, name, size, unix_seconds):
    path = route.testbed.make_path("source") / name
    sha256 = write_random_file(path, size, unix_seconds)
    os.utime(path, (unix_seconds, unix_seconds))
    assert route.start_client("send", path).wait() == 0
    return sha256


def read_files(directory):
    """Also checks that SHA256SUMS covers each."""
    result = subprocess.run(["sha256sum", "--check", "--strict", "SHA256SUMS"], cwd=directory,
                            capture_output=True, check=True)
    files = {str(path.relative_to(directory)): path for path in directory.rglob("*")
             if path.is_file() and path != directory / "SHA256SUMS"}
    assert result.stdout.count(b": OK\n") == len(files)
    return files


def test_writes_every_version_of_several_trucks_inside_the_directory(route):
    names = ["../../escape", "/absolute", "a", "a/b", "line\nbreak\\", "n" * 300, ".", "empty/"]
    for name in names:
        save_text(route, name, name)
    for text in ("old", "new"):
        save_text(route, "camera/clip.mp4", text)
    save_text(route, "clip", "", "truck-2")
    save_text(route, "clip", "other", "truck-3")
    parent = route.testbed.make_path("parent")
    directory = parent / "nested/output"
    for _ in range(2):
        result = route.server.run_admin("get", "--truck", "truck-1", "truck-2",
                                        "--output-dir", directory)
        assert result.returncode == 0 and "11 of 11 files" in result.stdout, result.stderr
        files = {name: path.read_text() for name, path in read_files(directory).items()}
        assert sorted(files.values()) == sorted([*names, "old", "new", ""])
    assert all(directory in (path, *path.parents) for path in (parent / "nested").rglob("*"))
    old = min((row for row in list_uploads(route.server) if row["name"] == "camera/clip.mp4"),
              key=lambda row: row["completion_sequence"])
    assert files["truck-1/camera/clip.mp4"] == "new" and files["truck-2/clip"] == ""
    assert files[f"truck-1/camera/clip.mp4@{old['upload_id']}.mp4"] == "old"


def test_selects_by_time_and_prefix_and_repairs_a_changed_file(route):
    hashes = {name: save_file(route, name, 1000, 1_700_000_000 + 3600 * index)
              for index, name in enumerate(["a1", "a2", "b3"])}
    directory = route.testbed.make_path("output")
    arguments = ["--truck", "truck-1", "--output-dir", directory]
    assert route.server.run_admin("get", *arguments, "--prefix", "c").returncode == 3
    assert route.server.run_admin("get", *arguments, "--prefix", "a",
                                  "--since", 1_700_000_001).returncode == 0
    assert list(read_files(directory)) == ["truck-1/a2"]
    assert (directory / "truck-1/a2").stat().st_mtime == 1_700_003_600
    assert route.server.run_admin("get", *arguments, "--prefix", "b").returncode == 0
    assert len(read_files(directory)) == 2
    (directory / "truck-1/a2").write_bytes(bytes(1000))
    assert route.server.run_admin("get", *arguments).returncode == 0
    assert {path.name: compute_sha256(path) for path in read_files(directory).values()} == hashes


def test_selects_trucks_by_label_and_names_those_without_a_file(route):
    for truck, name in (("truck-1", "clip"), ("truck-2", "clip"), ("truck-3", "other")):
        save_text(route, name, truck, truck)
    for truck in ("truck-2", "truck-3", "new"):
        route.server.run_admin("fleet label", "--truck", truck, "a=b")

    def run_get(*arguments):
        directory = route.testbed.make_path("output")
        result = route.server.run_admin("get", "--output-dir", directory, *arguments)
        files = directory.exists() and sorted(read_files(directory))
        return result.returncode, files, result.stderr

    assert run_get("--selector=a=b") == (
        0, ["truck-2/clip", "truck-3/other"], 'warning: no saved file of "new" matches\n')
    assert run_get("--truck=truck-1", "--truck=truck-3", "--prefix=c") == (
        0, ["truck-1/clip"], 'warning: no saved file of "truck-3" matches\n')
    for arguments, expected_files in ((["--truck=truck-1", "--truck=truk-2"], ["truck-1/clip"]),
                                      (["--truck=truk-2"], False)):
        exit_code, files, error = run_get(*arguments)
        assert (exit_code, files) == (3, expected_files) and 'knows the truck "truk-2"' in error
    assert run_get("--selector=a=c")[0] == 3
    for arguments in ([], ["--selector=a"], ["--selector=a=b", "--truck=truck-1"],
                      ["--selector=a=b", "clip"]):
        assert run_get(*arguments)[0] == 2, arguments
    assert route.server.run_admin("get", "--selector=a=b", "clip").returncode == 2


def test_follows_no_symbolic_link_and_continues_after_a_failure(route):
    for name in ("linked/file", "replaced", "other"):
        save_text(route, name, name)
    directory, outside = route.testbed.make_path("output"), route.testbed.make_path("outside")
    outside.mkdir()
    (directory / "truck-1").mkdir(parents=True)
    (directory / "truck-1/linked").symlink_to(outside)
    for name in ("truck-1/replaced", "SHA256SUMS"):
        (directory / name).symlink_to(outside / "target")
    result = route.server.run_admin("get", "--truck", "truck-1", "--output-dir", directory)
    assert result.returncode == 1 and "1 of 3 files are missing" in result.stderr
    assert list(outside.iterdir()) == []
    assert (directory / "truck-1/replaced").read_text() == "replaced"


@pytest.mark.parametrize("is_damaged", [False, True])
def test_resumes_within_a_file(route, is_damaged):
    sha256 = save_file(route, "clip", 200_000_000, 1_700_000_000)
    directory = route.testbed.make_path("output")
    arguments = ["get", *route.server.get_admin_arguments(), "--truck", "truck-1",
                 "--output-dir", directory]
    # The limit on the file size ends the process in the middle of the file.
    result = subprocess.run(["prlimit", "--fsize=50000000", "--core=0", route.testbed.binary,
                             *arguments], capture_output=True)
    assert result.returncode == -signal.SIGXFSZ
    [partial_path] = directory.glob(".haul-partial/*")
    if is_damaged:
        with partial_path.open("r+b") as file:
            file.write(b"damage")
    assert route.testbed.run_haul(*arguments).returncode == 0
    assert [compute_sha256(path) for path in read_files(directory).values()] == [sha256]
    log = (route.server.data_directory / "access.log").read_text()
    assert "bytes=50000000-" in log and log.count("bytes=0-16777215") == 1 + is_damaged


def test_keeps_what_earlier_runs_have_written(route):
    directory = route.testbed.make_path("output")

    def download_texts(*arguments):
        result = route.server.run_admin("get", "--truck=truck-1", "--output-dir", directory,
                                        *arguments)
        assert result.returncode == 0, result.stderr
        return {name: path.read_text() for name, path in read_files(directory).items()}

    for name in ("removed", "kept", "trip"):
        save_text(route, name, f"first {name}")
    download_texts()
    assert route.server.run_admin("remove", "--truck=truck-1", "removed", "--upload-id", next(
        row["upload_id"] for row in list_uploads(route.server) if row["name"] == "removed")
    ).returncode == 0
    for name in ("removed", "kept", "trip/clip"):
        save_text(route, name, f"second {name}")
    texts = download_texts()
    assert sorted(texts.values()) == ["first kept", "first removed", "first trip", "second kept",
                                      "second removed", "second trip/clip"]
    assert texts["truck-1/removed"] == "second removed" and download_texts() == texts


def test_time_range_gives_an_earlier_version_its_upload_id(route):
    for size, unix_seconds in ((100, 1_700_000_000), (200, 1_700_100_000)):
        save_file(route, "clip", size, unix_seconds)
    directory = route.testbed.make_path("output")
    assert route.server.run_admin("get", "--truck=truck-1", "--output-dir", directory,
                                  "--until", 1_700_000_060).returncode == 0
    [name] = read_files(directory)
    assert name.startswith("truck-1/clip@")


@pytest.mark.privileged
def test_exfat_gets_each_name_that_it_refuses_or_takes_for_another(route):
    names = ["clip.mp4", "CLIP.MP4", "é", "É", "14:02/14:02:00.mp4"]
    for name in names:
        save_text(route, name, name)
    directory = route.testbed.make_path("stick")
    mount_exfat(route.testbed, directory)
    for _ in range(2):
        result = route.server.run_admin("get", "--truck=truck-1", "--output-dir", directory)
        assert result.returncode == 0, result.stderr
        assert sorted(path.read_text() for path in read_files(directory).values()) == sorted(names)
