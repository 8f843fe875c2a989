"""`haul console` for dispatchers: behind a login proxy, and when their clicks fail."""

import http.client
import http.server
import threading
from urllib.parse import urlsplit

import pytest

from harness import open_route, wait_until
from harness.agents import Agent
from harness.browser import start_console
from harness.ingest_tier import list_uploads
from test_admin_access import read_access_log
from test_console import MARKUP, browser, fetch_path, make_clip  # noqa: F401
from test_fleet_control import ON_REQUEST

USER_HEADER = "X-Forwarded-User"


def start_login_proxy(testbed, console_url, user, is_expired=lambda: False):
    """Returns its URL. It treats every browser as `user`, until the login expires."""
    console = urlsplit(console_url)

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            if is_expired():
                self.send_response(200 if self.path == "/login.html" else 302)
                self.send_header("Location", "/login.html")
                self.end_headers()
                self.wfile.write(b"<form>")
                return
            connection = http.client.HTTPConnection(console.netloc, timeout=60)
            connection.request(self.command, console.path + self.path.removeprefix("/haul/"),
                               headers=dict(self.headers) | {USER_HEADER: user})
            response = connection.getresponse()
            self.send_response(response.status)
            for name, value in response.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.read())

        do_GET = do_POST = do_DELETE = forward_request

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    testbed.callback(proxy.shutdown)
    return f"http://127.0.0.1:{proxy.server_port}/haul/"


@pytest.fixture
def agent(testbed):
    return Agent(open_route(testbed, "udp"), ON_REQUEST)


def test_dispatcher_requests_and_plays_an_h264_clip_by_name(testbed, browser,  # noqa: F811
                                                            agent):
    server = agent.route.server
    agent.add_file("éclip[1].mp4", 0).write_bytes(make_clip("test_pattern_h264.mp4"))
    agent.start()
    agent.run_control("pause")
    assert server.run_admin("fleet label", "--truck", "truck-1", f"note={MARKUP}").returncode == 0
    _, url = start_console(server, "dispatcher", "--user-header", USER_HEADER)
    browser.driver.get(start_login_proxy(testbed, url, "alice") + "#truck?name=truck-1")
    browser.wait_for_text("#identity", "alice (dispatcher)")
    browser.wait_for_text(".heading", "blocked: paused")
    browser.wait_for_text(".heading", f"note={MARKUP}")
    browser.wait_for_text("#links", "Last month")
    browser.click_element("#spool button", "Request")
    browser.wait_for_text("#requests", "by alice via dispatcher-1")
    browser.driver.refresh()
    browser.wait_for_text("#spool .badge", "requested")
    assert browser.list_texts("#requests td:first-child") == ["éclip[1].mp4"]
    agent.run_control("resume")
    browser.wait_for_text("#saved-files", "complete")
    browser.click_element("#saved-files button", "Play")
    wait_until(lambda: browser.evaluate_script("document.querySelector('video').currentTime") > 0,
               "playback")
    assert {(entry.get("user"), entry["path"]) for entry in read_access_log(server)
            if entry["role"] == "dispatcher"} == {("alice", "/v1/requests"),
                                                  ("alice", "/v1/upload/content")}


def test_only_a_client_with_the_token_names_a_user(testbed):
    server = testbed.start_server()
    token_path = testbed.make_path("token")
    token_path.write_text("a" * 32 + "\r\n")
    _, url = start_console(server, "dispatcher", "--user-header", USER_HEADER,
                           "--token-file", token_path)
    assert urlsplit(url).path == f"/{'a' * 32}/" and urlsplit(url).hostname == "127.0.0.1"
    path = "api/v1/requests?truck=truck-1&pattern=clip"
    valid = {"Host": "haul.example", "Origin": "https://haul.example", USER_HEADER: "alice"}
    for changes in ({USER_HEADER: ""}, {USER_HEADER: "a" * 257}, {USER_HEADER.lower(): "bob"},
                    {"Origin": "https://other.example"}):
        assert fetch_path(url, path, "POST", **valid | changes)[0].status == 403
    assert fetch_path(url, f"/{'b' * 32}/{path}", "POST", **valid)[0].status == 403
    assert fetch_path(url, path, "POST", **valid)[0].status == 200
    _, url = start_console(server, "dispatcher")
    headers = {"Origin": f"http://{urlsplit(url).netloc}", USER_HEADER: "bob", "Haul-User": "bob"}
    assert fetch_path(url, path, "POST", **headers)[0].status == 200
    assert [entry.get("user") for entry in read_access_log(server)] == ["alice", None]
    token_path.write_text("short")
    assert server.run_admin("console", "--token-file", token_path).returncode == 2


def test_failed_click_shows_at_its_row_until_the_server_returns(browser, agent):  # noqa: F811
    server = agent.route.server
    agent.add_file("new.mp4", 10)
    agent.add_file("old.mp4", 10, age_s=3600)
    agent.start()
    browser.driver.get(start_console(server)[1] + "#truck?name=truck-1")
    browser.wait_for_text("#spool", "old.mp4")
    server.process.kill()
    browser.click_element("#spool tr:nth-child(2) button", "Request")
    browser.wait_for_text("#spool tr:nth-child(2) .row-error", "cannot reach the admin API")
    assert len(browser.list_texts(".row-error")) == 1
    server.start()
    wait_until(lambda: not browser.list_texts(".row-error"), "the end of the error")


def test_marks_the_latest_version_and_explains_a_failed_download(browser, agent):  # noqa: F811
    server = agent.route.server
    agent.start()
    for name, size in (("log", 10), ("log", 30), ("log", 20), ("single", 40)):
        agent.add_file(name, size)
        agent.wait_until_empty()
    browser.driver.get(start_console(server)[1] + "#truck?name=truck-1")
    browser.wait_for_text("#saved-files", "latest")
    [row] = [text for text in browser.list_texts("#saved-files tr") if "latest" in text]
    assert "20 B" in row
    server.process.kill()
    browser.click_element("#saved-files tr:last-child a", "Download")
    browser.wait_for_text("#saved-files tr:last-child .row-error", "cannot reach the admin API")
    assert not list(browser.download_directory.glob("*"))
    server.start()
    wait_until(lambda: len(list_uploads(server)) == 4, "the server")
    browser.click_element("#saved-files tr:last-child a", "Download")
    wait_until(lambda: (browser.download_directory / "single").exists(), "the download")
    assert not browser.list_texts(".row-error")


def test_expired_login_is_named_and_downloads_nothing(testbed, browser, agent):  # noqa: F811
    agent.add_file("clip.webm", 10)
    agent.start()
    agent.wait_until_empty()
    expiry = threading.Event()
    url = start_login_proxy(testbed, start_console(agent.route.server)[1], "ann", expiry.is_set)
    browser.driver.get(url + "#truck?name=truck-1")
    browser.wait_for_text("#saved-files", "clip.webm")
    expiry.set()
    browser.wait_for_text("#report .notice", "Sign in again")
    browser.click_element("#saved-files a", "Download")
    browser.wait_for_text("#saved-files .row-error", "Sign in again")
    browser.click_element("#saved-files button", "Play")
    browser.wait_for_text("#player-error", "Sign in again")
    assert not list(browser.download_directory.glob("*"))
