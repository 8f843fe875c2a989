"""The console's player fails on an evicted clip whose whole object takes long to read.

Steps: save a 200 MB clip whose index (moov) is at its end, on three servers that evict it to S3.
S3 then delivers 8 MB/s for each request. Click Play in the console, in headless Chromium.
Expected: the clip loads, as with 0.2.0.
Actual: the range request for the index waits for a read of the whole object, and the player fails.
Control: S3 has no rate limit.
"""

import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import HAUL, TRUCK, Minio, Violation, forward_request, get_credentials
from harness import require_condition, run_command, run_script, start_cluster, start_http_server

CLIP_PATH = Path("tests/data/test_pattern.mp4")
PADDING_SIZE = 200_000_000
BYTES_PER_SECOND = 8_000_000
CHROMIUM_ARGUMENTS = [
    "--headless", "--no-sandbox", "--disable-gpu", "--no-first-run", "--disable-sync",
    "--disable-background-networking", "--disable-component-update", "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
CLICK_SCRIPT = """
const node = [...document.querySelectorAll(arguments[0])].find((n) => n.innerText == arguments[1]);
node?.click();
return Boolean(node);"""
STATE_SCRIPT = """
const video = document.querySelector("video");
if (video.error) return "error: " + document.getElementById("player-error").innerText;
return video.readyState >= 2 ? "loaded" : "";"""


def make_clip():
    clip = CLIP_PATH.read_bytes()
    offset = clip.rindex(b"moov") - 4
    padding = struct.pack(">I4s", PADDING_SIZE + 8, b"free") + os.urandom(PADDING_SIZE)
    return clip[:offset] + padding + clip[offset:]


def check_playback(is_control):
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    is_limited = False

    def handle_request(request):
        response = forward_request(request)
        if is_limited:
            time.sleep(len(response[2]) / BYTES_PER_SECOND)
        return response

    servers = start_cluster([1, 2, 3], Minio().get_config(url=start_http_server(handle_request)))
    servers[0].send_files({"clip.mp4": make_clip()})
    for server in servers:
        server.require_eviction()
    is_limited = not is_control
    credentials = get_credentials("operator", "operator")
    console = subprocess.Popen(
        [HAUL, "console", "--admin", f"{servers[0].host}:7401", "--credentials", credentials],
        stdout=subprocess.PIPE, text=True)
    options = webdriver.ChromeOptions()
    for argument in [*CHROMIUM_ARGUMENTS, f"--user-data-dir={Path('profile').absolute()}"]:
        options.add_argument(argument)
    driver = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
    driver.get(console.stdout.readline().strip())
    require_condition(lambda: driver.execute_script(CLICK_SCRIPT, "a", TRUCK), "the truck's link")
    require_condition(lambda: driver.execute_script(CLICK_SCRIPT, "button", "Play"), "Play")
    start_time = time.monotonic()
    require_condition(lambda: driver.execute_script(STATE_SCRIPT), "the player's result", 90)
    state = driver.execute_script(STATE_SCRIPT)
    message = f"player state={state!r} after {time.monotonic() - start_time:.1f} s"
    driver.quit()
    if state != "loaded":
        raise Violation(message)
    return message


run_script(check_playback)
