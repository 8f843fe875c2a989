"""`haul console` in Chromium, and what its listener refuses."""

import http.client
import json
import os
import shutil
import signal
import struct
import time
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import pytest
from selenium.webdriver.common.by import By

from harness import wait_until
from harness.admin_api import call_api
from harness.agents import Agent
from harness.browser import Browser, start_console
from harness.export_checks import write_files
from harness.generated_fleet import DAY_S, GeneratedTruck, generate_healthy_trucks, start_fleet
from harness.ingest_tier import IngestTier, list_uploads
from harness.monitoring import MonitoredServer
from harness.policy import add_hold, set_retention
from harness.s3_stub import S3Stub
from harness.uploads import open_route

MARKUP = "<img src=x onerror=alert(1)>\"'&amp;?#%41"
LONG_DIRECTORY = "/".join(["d" * 250] * 6)
FIRST_NAME = "#trucks tr:first-child td:first-child"


@pytest.fixture
def browser(testbed):
    browser = Browser(testbed)
    yield browser
    assert browser.list_script_errors() == []


def make_clip(name="test_pattern.mp4"):
    """ffmpeg's testsrc pattern. 30 MB of padding precede its index, so a player needs ranges."""
    clip = (Path(__file__).parent / "data" / name).read_bytes()
    index_offset = clip.rindex(b"moov") - 4
    padding = struct.pack(">I4s", 30_000_008, b"free") + bytes(30_000_000)
    return clip[:index_offset] + padding + clip[index_offset:]


def fetch_path(url, path, method="GET", **headers):
    """`path` is relative to `url` unless it starts with a slash."""
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=60)
    try:
        connection.request(method, os.path.join(parts.path, path), headers=headers)
        response = connection.getresponse()
        return response, response.read()
    finally:
        connection.close()


def test_fleet_shows_problems_first_and_sorts_searches_and_pages(testbed, browser):
    tier = start_fleet(testbed, generate_healthy_trucks(11_994) + [
        GeneratedTruck("z-dropped", dropped_file_count=3), GeneratedTruck("z-quota", quota_ratio=1),
        GeneratedTruck("z-expiring", certificate_lifetime_s=DAY_S),
        GeneratedTruck("z-full", spool_ratio=0.9, backlog_bytes=10**11),
        GeneratedTruck("z-lost", 2 * DAY_S, 1, certificate_lifetime_s=-1),
        GeneratedTruck("z-parked", 9 * DAY_S)], 3)
    browser.driver.get(start_console(tier.servers[0])[1])
    browser.wait_for_text("#trucks", "1–100 of 12,000")
    assert browser.list_texts("#trucks td:first-child")[:7] == [
        "z-lost", "z-full", "z-dropped", "z-expiring", "z-parked", "z-quota", "truck-00000"]
    badges = browser.list_texts("#trucks .badge")
    assert "blocked: offline" in browser.list_texts("#trucks tr:nth-child(2) .badge")
    assert [text for text in badges if text != "blocked: offline"] == [
        "certificate expired", "silent with a backlog", "spool filling", "files dropped",
        "certificate expires soon", "silent", "modem1 quota used up"]
    for button, expected_name in [("Backlog", "z-full"), ("Last contact", "z-parked"),
                                  ("Quota", "z-quota"), ("Truck", "truck-00000"),
                                  ("Next", "truck-00100"), ("Truck", "z-quota")]:
        browser.click_element("#trucks button", button)
        browser.wait_for_text(FIRST_NAME, expected_name)
    browser.type_text("#trucks input", "SILENT z-")
    browser.wait_for_text(FIRST_NAME, "z-parked")
    browser.click_element("#trucks a", "z-lost")
    browser.wait_for_text("#links", "10% of 50.0 GB")
    browser.driver.back()
    browser.wait_for_text(FIRST_NAME, "z-parked")
    assert browser.list_texts("#trucks td:first-child") == ["z-parked", "z-lost"]


def test_requests_plays_and_downloads_a_clip(testbed, browser):
    route = open_route(testbed, "udp")
    agent = Agent(route, '[[rule]]\npattern = "*.mp4"\non_request = true\n')
    clip = make_clip()
    agent.add_file("camera/[1] <b>.mp4", 0).write_bytes(clip)
    agent.add_file("camera/1 <b>.mp4", 10, age_s=3600)
    agent.start()
    browser.driver.get(start_console(route.server)[1] + "#truck?name=truck-1")
    browser.wait_for_text("#spool tr:first-child", "camera/[1] <b>.mp4")
    browser.click_element("#spool button", "Request")
    browser.wait_for_text("#requests", "1 of 1 file saved")
    browser.wait_for_text("#saved-files", "complete")
    assert [upload["name"] for upload in list_uploads(route.server)] == ["camera/[1] <b>.mp4"]

    browser.click_element("#saved-files button", "Play")
    wait_until(lambda: browser.evaluate_script("document.querySelector('video').currentTime") > 0,
               "playback")
    assert browser.evaluate_script("document.querySelector('video').videoWidth") == 96
    browser.click_element("dialog button", "Close")
    browser.click_element("#saved-files a", "Download")
    wait_until(lambda: [path.read_bytes() for path in browser.download_directory.glob("*.mp4")]
               == [clip], "the download")

    agent.add_file("camera/later.mp4", 10)
    wait_until(lambda: browser.click_element("#spool button", "Ask for a new list")
               or "later.mp4" in browser.list_texts("#spool")[0], "a listing with the new file")


def test_request_for_an_offline_truck_waits_and_only_an_operator_cancels_it(testbed, browser):
    [server] = start_fleet(testbed, [GeneratedTruck("parked")]).servers
    url = start_console(server)[1] + "#truck?name=parked"
    browser.driver.get(url)
    browser.wait_for_text("#requests button", "Request")
    browser.type_text("[name=pattern]", "../secret\n")
    browser.wait_for_text("#requests .notice", "..")
    browser.evaluate_script(
        "document.querySelector('#requests [name=since]').value = '2027-01-08T14:02'")
    browser.type_text("[name=pattern]", "*.mp4\n")
    browser.wait_for_text("#requests", "waiting for the truck")

    viewer_url = start_console(server, "viewer")[1]
    browser.driver.get(viewer_url + "#truck?name=parked")
    browser.wait_for_text("#requests", "waiting for the truck")
    browser.wait_for_text("#identity", "(viewer)")
    assert browser.list_texts("#requests button, #spool button") == []
    response, _ = fetch_path(viewer_url, "api/v1/requests?truck=parked&pattern=a", "POST",
                             Origin=f"http://{urlsplit(viewer_url).netloc}")
    assert response.status == 403

    browser.driver.get(url)
    browser.click_element("#requests button", "Cancel")
    browser.wait_for_text("#requests", "cancelled")
    [request] = call_api(server, "/v1/requests")["requests"]
    assert (request["since"], request["state"]) == ("2027-01-08T14:02:00Z", "cancelled")


def test_names_stay_text_and_every_saved_file_is_reachable(testbed, browser):
    tier = start_fleet(testbed, [GeneratedTruck(MARKUP, link_name=MARKUP, quota_ratio=1,
                                                last_error=MARKUP)])
    browser.driver.get(start_console(tier.servers[0])[1])
    browser.wait_for_text("#trucks .badge", MARKUP)
    browser.click_element("#trucks a", MARKUP)
    for selector in ("h1", "#links td", "#report .notice"):
        browser.wait_for_text(selector, MARKUP)

    names = [MARKUP + ".mp4", *(f"log-{index:03}" for index in range(120)), os.fsdecode(b"z\xff")]
    *_, last_path = paths = write_files(testbed, dict.fromkeys(names, 100))
    tier.send_files(paths, MARKUP)
    browser.click_element("#saved-files button", "Search")
    browser.click_element("#saved-files button", "Play")
    browser.wait_for_text("dialog h2", MARKUP)
    browser.wait_for_text("dialog p", "Try the download")
    assert browser.evaluate_script("document.images.length") == 0
    browser.click_element("dialog button", "Close")
    browser.click_element("#saved-files button", "Next")
    browser.wait_for_text("#saved-files tr:first-child", "log-099")
    browser.type_text("[name=prefix]", "z\n")
    browser.wait_for_text("#saved-files tr:first-child", "z\ufffd")
    browser.click_element("#saved-files a", "Download")
    wait_until(lambda: [path.read_bytes() for path in browser.download_directory.glob("[!.]*")
                        if path.suffix != ".crdownload"] == [last_path.read_bytes()], "the file")


def test_shows_holds_and_retention_rules(testbed, browser):
    [server] = IngestTier(testbed, "").servers
    browser.driver.get(start_console(server)[1])
    browser.click_element("nav a", "Holds")
    browser.wait_for_text("#hold-list", "No file is held")
    add_hold(server, MARKUP, "--prefix", "video/", "--since", "2027-01-08T14:00Z")
    set_retention(server, 'rule = [{pattern = "*.mp4", max_age = "30d"}]', "--yes")
    browser.wait_for_text("#retention-rules", "30d")
    browser.wait_for_text("#hold-list", "video/")
    assert browser.list_texts("#hold-list td")[:4] == [
        MARKUP, "truck-1", "video/", "2027-01-08 14:00:00"]


def test_empty_fleet_and_servers_that_are_down(testbed, browser):
    first, _, third = IngestTier(testbed, "", 3).servers
    first.process.kill()
    console, url = start_console(first)
    browser.driver.get(url)
    browser.wait_for_text("#notices", f"cannot reach the admin API at {first.admin_address}")
    third.process.kill()
    first.start()
    browser.wait_for_text("#trucks", "No truck has reported yet")
    browser.wait_for_text("#notices", "server-2. Trucks that reported there may be missing")
    browser.click_element("nav a", "Servers")
    browser.wait_for_text("#server-list tr:last-child", "no answer")
    first.process.kill()
    browser.wait_for_text("#notices", "The fleet is shown as it was")
    assert len(browser.list_texts("#server-list tbody tr")) == 3
    assert console.stop() == 0
    browser.wait_for_text("#notices", "haul console is not running")


def open_spool(testbed, browser, names):
    """Shows the listing of an agent that holds `names`, the first as its newest file."""
    agent = Agent(open_route(testbed), '[[rule]]\npattern = "*"\non_request = true\n')
    for index, name in enumerate(names):
        agent.add_file(name, 10, age_s=60 + 10 * index)
    agent.start()
    browser.driver.get(start_console(agent.route.server)[1] + "#truck?name=truck-1")
    browser.wait_for_text("#spool", f"of {len(names)} file")
    return agent


def double_click(browser, selector, text):
    """The page has time to change between the two clicks."""
    element = next(element for element in browser.driver.find_elements(By.CSS_SELECTOR, selector)
                   if element.text == text)
    browser.evaluate_script("arguments[0].scrollIntoView({block: 'center'})", element)
    box = browser.evaluate_script("arguments[0].getBoundingClientRect()", element)
    for click_count in (1, 2):
        for event_type in ("mousePressed", "mouseReleased"):
            browser.driver.execute_cdp_cmd("Input.dispatchMouseEvent", {
                "type": event_type, "button": "left", "clickCount": click_count,
                "x": box["x"] + box["width"] / 2, "y": box["y"] + box["height"] / 2})
        time.sleep(0.4)


@pytest.mark.parametrize("names", [
    ["clip.mp4", "cam/clip.mp4"], ["]!.mp4", "cam/]!.mp4"], [".é*", "cam/.é*", ".éx"],
    [f"{LONG_DIRECTORY}/1.mp4", f"{LONG_DIRECTORY}/2.mp4"]], ids=["base", "bracket", "dot", "long"])
def test_request_selects_only_its_own_file(testbed, browser, names):
    server = open_spool(testbed, browser, names).route.server
    browser.click_element("#spool button", "Request")
    wait_until(lambda: "done" in browser.list_texts("#requests .badge")
               or browser.list_texts("#spool .critical"), "the end of the request")
    assert [upload["name"] for upload in list_uploads(server)] == names[:1]


def test_badge_marks_one_file_until_its_request_is_cancelled(testbed, browser):
    agent = open_spool(testbed, browser, [os.fsdecode(b"a\xfe"), os.fsdecode(b"a\xff")])
    assert agent.process.stop() == 0
    browser.click_element("#spool button", "Request")
    browser.wait_for_text("#spool", "requested")
    assert browser.list_texts("#spool .badge").count("requested") == 1
    browser.click_element("#requests button", "Cancel")
    wait_until(lambda: "requested" not in browser.list_texts("#spool .badge"), "no badge")


def test_double_click_requests_one_file_and_a_search_counts_its_matches(testbed, browser):
    agent = open_spool(testbed, browser, [f"cam/{index:02}" for index in range(60)] + ["other"])
    assert agent.process.stop() == 0
    for row_number in (3, 6, 9):
        double_click(browser, f"#spool tr:nth-child({row_number}) button", "Request")
    wait_until(lambda: len(browser.list_texts("#requests tbody tr")) >= 3, "three requests")
    assert sorted(request["pattern"] for request in call_api(
        agent.route.server, "/v1/requests")["requests"]) == ["cam/02", "cam/05", "cam/08"]
    browser.type_text("#spool [name=search]", "cam")
    browser.wait_for_text("#spool", "50 of 60 matches")


def click_position(browser, x, y):
    for event_type in ("mouseMoved", "mousePressed", "mouseReleased"):
        browser.driver.execute_cdp_cmd("Input.dispatchMouseEvent", {
            "type": event_type, "button": "left", "clickCount": 1, "x": x, "y": y})


@pytest.mark.parametrize("file_count", [5, 40])
def test_rows_stay_in_position_while_their_files_are_requested_and_saved(testbed, browser,
                                                                         file_count):
    names = [f"cam/{index:02}" for index in range(file_count)]
    server = open_spool(testbed, browser, names).route.server
    browser.evaluate_script(
        "document.querySelector('#spool tr:nth-child(2) button').scrollIntoView({block: 'center'})")
    boxes = browser.evaluate_script("[...document.querySelectorAll('#spool td button')]"
                                    ".map((button) => button.getBoundingClientRect())")
    row_positions = ("Object.fromEntries([...document.querySelectorAll('#spool tbody tr')]"
                     ".map((row) => [row.firstChild.innerText, row.getBoundingClientRect().top]))")
    expected_positions = pytest.approx(browser.evaluate_script(row_positions), abs=2)
    for count, box in enumerate(boxes[1:4], 1):
        click_position(browser, box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)
        wait_until(lambda: browser.list_texts("#requests .badge") == ["done"] * count, "the file")
        assert browser.evaluate_script(row_positions) == expected_positions
        # The page's listing then expires, and the next one lacks the saved file.
        server.run_admin("list", "--truck", "truck-1", "--on-truck", "--refresh")
        browser.evaluate_script("void (performance.now = ((now) => () => now() + 1e5)"
                                "(performance.now.bind(performance)))")
    assert [upload["name"] for upload in list_uploads(server)] == names[1:4]
    click_position(browser, 5, 5)
    browser.wait_for_text("#spool", f"of {file_count - 3} files")


def test_request_that_lost_its_file_has_failed(testbed, browser):
    agent = open_spool(testbed, browser, ["cam/00", "cam/01"])
    agent.run_control("pause")
    browser.click_element("#spool button", "Request")
    browser.wait_for_text("#requests", "0 of 1 file saved")
    browser.wait_for_text("#requests .badge.warning", "blocked: paused")
    (agent.spool / "cam/00").unlink()
    browser.wait_for_text("#requests .badge.critical", "failed")


def test_search_finds_overlapping_recordings_and_admits_an_incomplete_list(testbed, browser):
    agent = Agent(open_route(testbed),
                  'rule = [{pattern = "*", on_request = true, segment_duration = "60s"}]\n')
    start_of_1400 = 1_772_373_600  # 2026-03-01 14:00 UTC.
    for index in range(20_001):
        path = agent.spool / f"{index:05}"
        path.touch()
        os.utime(path, (start_of_1400 + 60 * (index + 1),) * 2)
    agent.start()
    browser.driver.get(start_console(agent.route.server)[1] + "#truck?name=truck-1")
    browser.wait_for_text("#spool", "of 20,001 files")
    for text, expected_count, expected_name in [("2026-03-01 14:03:10", 1, "00003"),
                                                ("14:03:10", 14, "18723")]:
        browser.type_text("#spool [name=search]", text)
        wait_until(lambda: len(browser.list_texts("#spool tbody tr")) == expected_count, text)
        browser.wait_for_text("#spool tbody tr:first-child", expected_name)
    browser.type_text("#spool [name=search]", "00000")
    browser.wait_for_text("#spool .empty", "None of the 20,000 files in the list matches")
    browser.wait_for_text("#spool .notice", "The list omits 1 file.")


def test_saved_files_follow_the_server_and_a_double_click_turns_two_pages(testbed, browser):
    tier = IngestTier(testbed, "")
    [server] = tier.servers
    tier.send_files(write_files(testbed, {f"log-{index:03}": 10 for index in range(320)}))
    browser.driver.get(start_console(server)[1] + "#truck?name=truck-1")
    first_row = "#saved-files tr:first-child"
    browser.wait_for_text(first_row, "log-000")
    double_click(browser, "#saved-files button", "Next")
    browser.wait_for_text(first_row, "log-200")
    upload = list_uploads(server)[200]
    call_api(server, "/v1/upload", {key: upload[key] for key in ("truck", "name", "upload_id")},
             "DELETE")
    browser.wait_for_text(first_row, "log-201")
    tier.kill()
    browser.wait_for_text("#saved-files .notice", "may be outdated")
    tier.start()
    wait_until(lambda: not browser.list_texts("#saved-files .notice"), "the end of the error")


def test_downloads_name_a_partial_file_and_one_that_is_not_utf8(testbed, browser):
    route = open_route(testbed)
    agent = Agent(route, 'rule = [{pattern = "*.log", follow = true}]\n')
    agent.add_file(os.fsdecode(b"clip\xff.mp4"), 10)
    testbed.enter_context(open(agent.spool / "engine.log", "ab", buffering=0)).write(b"line\n")
    agent.start()
    wait_until(lambda: [(upload["complete"], upload["committed_offset"]) for upload
                        in list_uploads(route.server)] == [(True, 10), (False, 5)], "both uploads")
    browser.driver.get(start_console(route.server)[1] + "#truck?name=truck-1")
    for row_number, name in enumerate(["clip\ufffd.mp4", "engine.log.partial"], 1):
        browser.click_element(f"#saved-files tr:nth-child({row_number}) a", "Download")
        wait_until((browser.download_directory / name).exists, f"the download of {name}")


def test_download_of_an_evicted_file(testbed, browser, s3):
    tier = IngestTier(testbed, "[export]\nevict = true\n" + s3.get_config())
    [path] = write_files(testbed, {"clip.mp4": 5_000_000})
    tier.send_files([path])
    tier.wait_for_metric("evicted_uploads_total", 1)
    browser.driver.get(start_console(tier.servers[0])[1] + "#truck?name=truck-1")
    browser.click_element("#saved-files a", "Download")
    wait_until(lambda: [each.read_bytes() for each in browser.download_directory.glob("*.mp4")]
               == [path.read_bytes()], "the download")


def evict_clip(testbed, size):
    """Returns the bucket, the clip's bytes, and a function that fetches its last 100 bytes."""
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, "[export]\nevict = true\n" + stub.get_config())
    [path] = write_files(testbed, {"clip.mp4": size})
    tier.send_files([path])
    tier.wait_for_metric("evicted_uploads_total", 1)
    url = start_console(tier.servers[0])[1]
    return stub, path.read_bytes(), lambda: fetch_path(
        url, "api/content?truck=truck-1&name=clip.mp4", Range="bytes=-100")[1]


@pytest.mark.parametrize("has_hash_list", [True, pytest.param(False, marks=pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="releases up to 0.2.0 wrote no hash list"))])
def test_range_of_a_large_evicted_file_reads_only_its_block(testbed, has_hash_list):
    stub, clip, fetch_suffix = evict_clip(testbed, 20_000_000)
    if not has_hash_list:
        [list_key] = [key for key in list(stub.objects) if key.startswith(".haul/checksums/")]
        del stub.objects[list_key]
    stub.sent_bytes = 0
    assert fetch_suffix() == clip[-100:]
    assert stub.sent_bytes < 5_000_000


def test_range_of_an_evicted_file_outlasts_the_timeout_of_the_admin_client(testbed):
    stub, clip, fetch_suffix = evict_clip(testbed, 5_000_000)
    delays_s = iter([18])
    stub.get_delay_s = lambda request: next(delays_s, 0) if "clip@" in request.key else 0
    assert fetch_suffix() == clip[-100:]


def test_ages_ignore_the_browsers_clock_and_a_paused_console_is_reported(testbed, browser):
    [server] = start_fleet(testbed, [GeneratedTruck("parked", 9 * DAY_S)]).servers
    browser.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument",
                                   {"source": "Date.now = () => 0"})
    console, url = start_console(server)
    browser.driver.get(url + "#truck?name=parked")
    browser.wait_for_text(".heading .badge", "silent")
    assert "9 d ago" in browser.list_texts("#report .tile")[0]
    console.send_signal(signal.SIGSTOP)
    browser.wait_for_text("#notices", "has not answered for 5 s")


def test_empty_server_without_its_peers_does_not_call_the_fleet_empty(testbed, browser):
    first, *others = start_fleet(testbed, [GeneratedTruck("parked")], 3).servers
    for server in others:
        server.process.send_signal(signal.SIGSTOP)
    first.process.kill()
    shutil.rmtree(first.data_directory)
    first.start()
    browser.driver.get(start_console(first)[1])
    browser.wait_for_text("#trucks", "Unavailable")
    for server in others:
        server.process.send_signal(signal.SIGCONT)
    browser.wait_for_text("#trucks", "parked")


def test_refuses_other_tokens_hosts_origins_and_operations(testbed):
    [server] = IngestTier(testbed, "").servers
    url, other_url = start_console(server)[1], start_console(server)[1]
    origin = f"http://{urlsplit(url).netloc}"
    create = "api/v1/requests?truck=truck-1&pattern=a"
    for path, method, headers in [
            ("/", "GET", {}), ("/api/fleet", "GET", {}), (urlsplit(other_url).path, "GET", {}),
            ("", "GET", {"Host": "fleet.invalid"}), ("", "GET", {"Host": "127.0.0.1.invalid:80"}),
            ("api/fleet", "GET", {"Origin": "http://127.0.0.1:1"}), (create, "POST", {}),
            (create, "POST", {"Origin": "null"}),
            (f"api/v1/upload?truck=a&name=b&sha256={'0' * 64}", "DELETE", {"Origin": origin}),
            ("api/v1/configuration", "PUT", {"Origin": origin})]:
        assert fetch_path(url, path, method, **headers)[0].status == 403, (path, headers)
    assert call_api(server, "/v1/requests")["requests"] == []
    assert fetch_path(url, create, "POST", Origin=origin)[0].status == 200
    for host in ("localhost:8080", "[::1]:8080"):
        assert fetch_path(url, "", Host=host)[0].status == 200
    assert fetch_path(url, "api/fleet?sort=color")[0].status == 400
    result = server.run_admin("console", "--listen", "0.0.0.0:8080")
    assert result.returncode == 2 and "not a loopback address" in result.stderr


def test_serves_ranges_and_never_a_trucks_file_as_a_page(testbed):
    tier = IngestTier(testbed, "")
    [path] = write_files(testbed, {'a"\r\n.html': 9_000_000})
    tier.send_files([path])
    url = start_console(tier.servers[0])[1]
    target = "api/content?" + urlencode({"truck": "truck-1", "name": path.name})
    response, body = fetch_path(url, target, Range="bytes=10-8999989")
    assert response.status == 206 and body == path.read_bytes()[10:-10]
    assert response.headers["Content-Type"] == "application/octet-stream"
    assert response.headers["Content-Disposition"] == "attachment; filename*=UTF-8''a%22%0D%0A.html"
    assert json.loads(fetch_path(url, target + "x")[1])["cause"] == "not_found"


def test_uses_renewed_credentials_after_a_rotation_of_the_authority(testbed):
    server = MonitoredServer(testbed)
    process, url = start_console(server)
    operator_directory = testbed.get_credentials("operator")
    successor = testbed.make_path("successor")

    def run_credentials(*arguments):
        result = testbed.run_haul("credentials", *arguments, "--dir", successor)
        assert result.returncode == 0, result.stderr

    def check_workers():
        for _ in range(16):
            response, body = fetch_path(url, "api/v1/requests")
            assert response.status == 200, body

    def has_current_snapshot():
        elapsed_s = time.monotonic() - rotation_time
        page = json.loads(fetch_path(url, "api/fleet")[1])
        return page["error"] is None and page["age_seconds"] < elapsed_s

    check_workers()
    (operator_directory / "certificate.pem").write_text("")  # A copy has truncated it.
    check_workers()
    run_credentials("init", "--previous", testbed.authority_directory)
    for role in ("operator", "server"):
        run_credentials("renew", "--role", role, "--name", f"{role}-1",
                        "--output", testbed.get_credentials(role))
    run_credentials("retire")
    for role in ("operator", "server"):
        shutil.copy(successor / "ca.pem", testbed.get_credentials(role))
    assert server.reload()
    rotation_time = time.monotonic()
    check_workers()
    process.wait_while_running(has_current_snapshot, "a fleet snapshot after the rotation")


def test_saved_rows_stay_in_position_under_the_pointer(testbed, browser):
    tier = IngestTier(testbed, "")
    tier.send_files(write_files(testbed, {"1602.mp4": 10, "1603.mp4": 10}))
    browser.driver.get(start_console(tier.servers[0])[1] + "#truck?name=truck-1")
    browser.wait_for_text("#saved-files", "1603.mp4")
    link = "document.querySelector('#saved-files tr:nth-child(2) a')"
    browser.evaluate_script(f"{link}.scrollIntoView({{block: 'center'}})")
    box = browser.evaluate_script(f"{link}.getBoundingClientRect()")
    position = {"x": box["x"] + box["width"] / 2, "y": box["y"] + box["height"] / 2}
    browser.driver.execute_cdp_cmd("Input.dispatchMouseEvent", {"type": "mouseMoved", **position})
    tier.send_files(write_files(testbed, {"1601.mp4": 10}))
    poll_count = ("performance.getEntriesByType('resource')"
                  ".filter(({name}) => name.includes('/v1/uploads')).length")
    expected_count = browser.evaluate_script(poll_count) + 2
    wait_until(lambda: browser.evaluate_script(poll_count) >= expected_count, "two polls")
    assert browser.list_texts("#saved-files td:first-child") == ["1602.mp4", "1603.mp4"]
    click_position(browser, 5, 5)
    browser.wait_for_text("#saved-files", "1601.mp4")


def test_downloads_of_two_cameras_have_different_names(testbed, browser):
    agent = Agent(open_route(testbed))
    for name in ("front/1603.mp4", "rear/1603.mp4"):
        agent.add_file(name, 10)
    agent.start()
    agent.wait_until_empty()
    browser.driver.get(start_console(agent.route.server)[1] + "#truck?name=truck-1")
    browser.click_element("#saved-files tr:nth-child(2) a", "Download")
    wait_until((browser.download_directory / "rear_1603.mp4").exists, "the download")


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_row_reports_a_recording_that_has_gone_since_the_list(testbed, browser, is_overwritten):
    agent = open_spool(testbed, browser, ["front/0000.mp4"])
    browser.evaluate_script("void (performance.now = () => 0)")  # The page keeps its listing.
    assert agent.process.stop() == 0
    path = agent.spool / "front/0000.mp4"
    path.write_text("a later recording") if is_overwritten else path.unlink()
    browser.click_element("#spool button", "Request")
    browser.wait_for_text("#spool", "requested")
    agent.start()
    browser.wait_for_text("#requests .badge", "no match")
    browser.wait_for_text("#spool .row-error", "Not saved")
    assert list_uploads(agent.route.server) == []


def test_empty_search_names_the_time_of_its_list(testbed, browser):
    open_spool(testbed, browser, ["cam/00", "cam/01"])
    browser.type_text("#spool [name=search]", "2099-01-01 14:03")
    browser.wait_for_text("#spool .empty", "The list lacks what was recorded after 20")


def test_file_without_a_permitted_link_is_queued(testbed, browser):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "*.raw", links = "unmetered_only"}]\n')
    agent.add_file("depot.raw", 10)
    agent.start("--metered", "lo")
    agent.add_file("probe", 10, age_s=0)
    agent.wait_for_log('saved "probe"')
    agent.route.server.run_admin("list", "--truck", "truck-1", "--on-truck", "--refresh")
    browser.driver.get(start_console(agent.route.server)[1] + "#truck?name=truck-1")
    browser.wait_for_text("#spool tr:has(td)", "depot.raw")
    assert set(browser.list_texts("#spool .badge")) == {"queued"}


def test_request_by_time_marks_its_files(testbed, browser):
    agent = open_spool(testbed, browser, ["front/new.mp4", "rear/old.mp4", "front/old.mp4"])
    assert agent.process.stop() == 0
    until_s = int((agent.spool / "front/new.mp4").stat().st_mtime) - 15 * 60 - 5
    agent.route.server.run_admin("request", "--truck", "truck-1", "--until", str(until_s),
                                 "front/*")
    browser.wait_for_text("#spool tbody tr:nth-child(3)", "requested")
    assert browser.list_texts("#spool .badge").count("requested") == 1


def test_search_by_time_marks_the_latest_version_and_refuses_a_reversed_range(testbed, browser):
    agent = Agent(open_route(testbed))
    agent.start()
    for day in (1, 3):
        path = testbed.make_path("clip")
        path.write_text(str(day))
        os.utime(path, (1_772_280_000 + day * DAY_S,) * 2)  # At noon on that day of March 2026.
        path.rename(agent.spool / "clip.mp4")
        agent.wait_until_empty()
    browser.driver.get(start_console(agent.route.server)[1] + "#truck?name=truck-1")
    browser.wait_for_text("#saved-files", "clip.mp4")

    def search_range(since, until):
        for name, value in (("since", since), ("until", until)):
            browser.evaluate_script(f"document.querySelector('#saved-files [name={name}]').value = "
                                    f"'2026-03-{value}'")
        browser.click_element("#saved-files button", "Search")

    for day, badges in (("01", ["complete"]), ("03", ["complete", "latest"])):
        search_range(f"{day}T00:00", f"{day}T23:00")
        wait_until(lambda: browser.list_texts("#saved-files .badge") == badges, str(badges))
    search_range("03T11:59", "03T11:50")
    browser.wait_for_text("#saved-files .notice", "since must not be later than until")


def test_download_of_an_empty_file_is_logged(testbed):
    tier = IngestTier(testbed, "")
    tier.send_files(write_files(testbed, {"empty": 0}))
    response, body = fetch_path(start_console(tier.servers[0])[1],
                                "api/content?truck=truck-1&name=empty")
    assert (response.status, body) == (200, b"")
    assert "name=empty" in (tier.servers[0].data_directory / "access.log").read_text()
