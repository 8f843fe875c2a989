"""`haul console` in Chromium, and what its listener refuses."""

import http.client
import json
import os
import struct
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import pytest

from harness import wait_until
from harness.admin_api import call_api
from harness.agents import Agent
from harness.browser import Browser, start_console
from harness.export_checks import write_files
from harness.generated_fleet import DAY_S, GeneratedTruck, generate_healthy_trucks, start_fleet
from harness.ingest_tier import IngestTier, list_uploads
from harness.uploads import open_route

MARKUP = "<img src=x onerror=alert(1)>\"'&amp;?#%41"
FIRST_NAME = "#trucks tr:first-child td:first-child"


@pytest.fixture
def browser(testbed):
    browser = Browser(testbed)
    yield browser
    assert browser.list_script_errors() == []


def make_clip():
    """ffmpeg's testsrc pattern. 30 MB of padding precede its index, so a player needs ranges."""
    clip = (Path(__file__).parent / "data/test_pattern.mp4").read_bytes()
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
    assert browser.list_texts("#trucks .badge") == [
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
