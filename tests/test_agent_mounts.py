"""`haul agent` with file systems that are mounted late, unmounted or swapped."""

import json
import shutil

import pytest

from harness import open_route, wait_until
from harness.agents import Agent
from harness.files import write_random_file
from harness.mounts import mount_ext4, mount_file_system
from harness.namespaces import run_checked
from harness.releases import get_previous_binary

pytestmark = pytest.mark.privileged

CLIP_SIZE = 4_000_000
RATE_LIMIT = 'link.lo.rate_limit = "500kB"\n'
ON_REQUEST_RULE = 'rule = [{pattern = "*.mp4", on_request = true}]\n'


class Card:
    """A directory that is bound to `mount_point`: on a file system of its own, or a sibling."""

    def __init__(self, testbed, mount_point, has_own_file_system=True):
        self.testbed = testbed
        self.mount_point = mount_point
        self.directory = testbed.make_path("card")
        self.directory.mkdir()
        if has_own_file_system:
            mount_ext4(testbed, self.directory)

    def mount(self):
        mount_file_system(self.testbed, self.mount_point, "--bind", "--make-private",
                          self.directory)

    def unmount(self):
        run_checked(["umount", "--lazy", self.mount_point])


def start_upload(testbed, subdirectory="", config="", has_own_file_system=True):
    agent = Agent(open_route(testbed, "udp"), RATE_LIMIT + config)
    card = Card(testbed, agent.spool / subdirectory, has_own_file_system)
    name = f"{subdirectory}/clip.mp4".lstrip("/")
    agent.hashes[name] = write_random_file(card.directory / "clip.mp4", CLIP_SIZE, 1)
    card.mount()
    agent.start()
    return agent, card


def wait_for_partial_upload(agent):
    wait_until(lambda: any(version["committed_offset"] for version in agent.list_versions()),
               "a commit")


def check_resumed_upload(agent, version_count=1):
    """A restarted upload would leave a partial version."""
    agent.wait_until_empty()
    assert [version["complete"] for version in agent.list_versions()] == [True] * version_count
    assert agent.fetch_stored_hashes() == agent.hashes


def start_request(agent, pattern="*.mp4"):
    server = agent.route.server
    return server.testbed.start_haul("request", *server.get_admin_arguments(), "--truck", "truck-1",
                                     "--wait", pattern)


def count_accepted_requests(agent):
    lines = agent.route.server.run_admin("fleet requests", "--json").stdout.splitlines()
    return sum(json.loads(line)["state"] != "pending" for line in lines)


def save_probe_file(agent, name):
    """Its saving shows that the agent has scanned the spool, and has run for a settle time."""
    path = agent.spool / name
    path.write_text(name)
    agent.wait_for_log(f'saved "{name}"')
    wait_until(lambda: not path.exists(), "the removal")


@pytest.mark.parametrize("subdirectory, has_own_file_system",
                         [("", True), ("", False), ("camera", True), ("camera", False)])
def test_upload_and_requests_survive_a_late_mount(testbed, subdirectory, has_own_file_system):
    agent, card = start_upload(testbed, subdirectory, ON_REQUEST_RULE, has_own_file_system)
    requests = [start_request(agent)]
    wait_for_partial_upload(agent)
    assert agent.process.stop() == 0
    card.unmount()
    agent.start()
    requests.append(start_request(agent))
    wait_until(lambda: count_accepted_requests(agent) == 2, "the second request")
    save_probe_file(agent, "probe")
    assert "is absent" in agent.run_control()["last_error"]
    card.mount()
    assert [request.wait() for request in requests] == [0, 0]
    check_resumed_upload(agent, 2)


@pytest.mark.parametrize("subdirectory", ["", "camera"])
def test_upload_and_request_survive_an_unmount(testbed, subdirectory):
    agent, card = start_upload(testbed, subdirectory, ON_REQUEST_RULE)
    request = start_request(agent)
    wait_for_partial_upload(agent)
    card.unmount()
    agent.wait_for_log("no longer on the same file system")
    save_probe_file(agent, "probe")
    card.mount()
    assert request.wait() == 0, request.describe()
    check_resumed_upload(agent, 2)


@pytest.mark.parametrize("subdirectory", ["", "camera"])
def test_upload_survives_another_card_with_a_file_of_its_name(testbed, subdirectory):
    agent, card = start_upload(testbed, subdirectory)
    wait_for_partial_upload(agent)
    assert agent.process.stop() == 0
    card.unmount()
    other_card = Card(testbed, card.mount_point)
    (other_card.directory / "clip.mp4").write_text("other")
    other_card.mount()
    assert agent.start("--once").wait() == 0, agent.process.describe()
    assert agent.fetch_text(*agent.hashes) == "other"
    other_card.unmount()
    assert agent.start("--once").wait() == 75, agent.process.describe()
    card.mount()
    agent.start()
    check_resumed_upload(agent, 2)


@pytest.mark.parametrize("subdirectory", ["", "camera"])
@pytest.mark.parametrize("stops_agent", [False, True])
def test_clips_of_another_card_replace_no_requested_one(testbed, subdirectory, stops_agent):
    agent, card = start_upload(testbed, subdirectory, ON_REQUEST_RULE)
    other_card = Card(testbed, card.mount_point)
    (other_card.directory / "other.mp4").write_text("other")
    request = start_request(agent)
    wait_for_partial_upload(agent)
    if stops_agent:
        assert agent.process.stop() == 0
    card.unmount()
    other_card.mount()
    if stops_agent:
        agent.start()
    agent.wait_for_log('other.mp4" size')
    save_probe_file(agent, "probe")
    other_card.unmount()
    card.mount()
    assert request.wait() == 0, request.describe()
    assert set(agent.hashes.values()) <= set(agent.list_complete_hashes())


def test_request_survives_a_late_mount_at_the_first_start_after_an_upgrade(testbed):
    agent = Agent(open_route(testbed, "udp"), RATE_LIMIT + ON_REQUEST_RULE)
    card = Card(testbed, agent.spool)
    write_random_file(card.directory / "clip.mp4", CLIP_SIZE, 1)
    card.mount()
    current_binary, testbed.binary = testbed.binary, get_previous_binary()
    agent.start()
    testbed.binary = current_binary
    request = start_request(agent)
    wait_for_partial_upload(agent)
    assert agent.process.stop() == 0
    card.unmount()
    agent.start()
    save_probe_file(agent, "probe")
    card.mount()
    assert request.wait() == 0, request.describe()


def test_request_survives_the_first_late_mount_of_spool_and_state(testbed):
    agent = Agent(open_route(testbed, "udp"), RATE_LIMIT + ON_REQUEST_RULE)
    card = Card(testbed, agent.spool)
    agent.spool, agent.state_directory = card.mount_point / "spool", card.mount_point / "state"
    for directory in (card.mount_point, card.directory):
        (directory / "spool").mkdir()
    card.mount()
    agent.add_file("clip.mp4", CLIP_SIZE)
    agent.start()
    request = start_request(agent)
    wait_for_partial_upload(agent)
    assert agent.process.stop() == 0
    card.unmount()
    agent.start()
    agent.wait_for_log("received the request")
    for name in ("first", "second", "third"):
        save_probe_file(agent, name)
    card.mount()
    assert request.wait() == 0, request.describe()


def test_first_state_of_a_truck_delays_no_request(testbed):
    agent = Agent(open_route(testbed, "udp"), ON_REQUEST_RULE)
    request = start_request(agent)
    wait_until(lambda: "pending" in request.read_stdout(), "the request")
    agent.start()
    assert request.wait() == 3


def test_recreated_spool_delays_no_request(testbed):
    agent = Agent(open_route(testbed, "udp"), ON_REQUEST_RULE)
    Card(testbed, agent.spool).mount()
    agent.spool /= "spool"
    agent.spool.mkdir()
    agent.start()
    save_probe_file(agent, "probe")
    assert agent.process.stop() == 0
    shutil.rmtree(agent.spool)
    agent.spool.mkdir()
    agent.start()
    assert start_request(agent).wait() == 3


def test_removed_card_delays_no_request_for_the_path_of_a_present_file(testbed):
    agent = Agent(open_route(testbed, "udp"), ON_REQUEST_RULE)
    card = Card(testbed, agent.spool / "camera")
    card.mount()
    agent.start()
    save_probe_file(agent, "camera/probe")
    assert agent.process.stop() == 0
    card.unmount()
    agent.add_file("clip.mp4", 10)
    agent.start()
    assert start_request(agent, "clip.mp4").wait() == 0


def test_request_fails_for_a_file_that_was_deleted_from_a_present_card(testbed):
    agent, card = start_upload(testbed, config=ON_REQUEST_RULE)
    request = start_request(agent)
    wait_for_partial_upload(agent)
    assert agent.process.stop() == 0
    (card.directory / "clip.mp4").unlink()
    agent.start()
    assert request.wait() == 1


def test_late_state_is_loaded_instead_of_overwritten(testbed):
    agent = Agent(open_route(testbed, "udp"))
    card = Card(testbed, agent.state_directory)
    card.mount()
    agent.start()
    agent.run_control("pause")
    assert agent.process.stop() == 0
    for expected_line in ("watches", "waiting up to"):
        card.unmount()
        agent.start()
        agent.wait_for_log(expected_line)
        card.mount()
        agent.wait_for_log("uploads are paused")
        assert agent.run_control()["paused"]
        assert agent.process.stop() == 0


def test_late_state_below_an_unwritable_mount_point_is_loaded(testbed):
    agent = Agent(open_route(testbed, "udp"))
    mount_point = mount_file_system(testbed, agent.state_directory, "-t", "tmpfs", "-o", "ro",
                                    "tmpfs")
    agent.state_directory = mount_point / "state"
    card = Card(testbed, mount_point)
    card.mount()
    agent.start()
    agent.run_control("pause")
    assert agent.process.stop() == 0
    card.unmount()
    agent.start()
    agent.wait_for_log("uploading without state")
    card.mount()
    agent.wait_for_log("uploads are paused")


def test_state_outlasts_its_unmount_and_its_deletion(testbed):
    agent = Agent(open_route(testbed, "udp"))
    card = Card(testbed, agent.state_directory)
    card.mount()
    agent.start()
    agent.run_control()
    card.unmount()
    save_probe_file(agent, "first")
    assert agent.process.stop() == 0
    assert list(agent.state_directory.iterdir()) == []

    agent.start()
    agent.run_control("pause")
    shutil.rmtree(agent.state_directory)
    assert agent.process.stop() == 0
    agent.start()
    assert agent.run_control()["paused"]
