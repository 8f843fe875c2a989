"""Headless Chromium, and `haul console` in it."""

import os
import shutil
from pathlib import Path
from typing import Any

from selenium import webdriver
from selenium.common.exceptions import WebDriverException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness.processes import Process, wait_until
from harness.testbed import Server, Testbed

CHROMIUM_ARGUMENTS = [
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
    "--disable-background-networking", "--disable-component-update", "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--window-size=1280,1000"]


def start_console(server: Server, role: str = "operator",
                  *arguments: object) -> tuple[Process, str]:
    """Returns the process and its URL."""
    process = server.testbed.start_haul("console", "--admin", server.admin_address,
                                        "--credentials", server.testbed.get_credentials(role),
                                        *arguments)
    process.wait_while_running(lambda: process.read_stdout().endswith("\n"), "the console's URL")
    return process, process.read_stdout().strip()


class Browser:
    def __init__(self, testbed: Testbed) -> None:
        self.download_directory = testbed.make_path("downloads")
        options = webdriver.ChromeOptions()
        for argument in [*CHROMIUM_ARGUMENTS, f"--user-data-dir={testbed.make_path('profile')}"]:
            options.add_argument(argument)
        if os.geteuid() == 0:
            options.add_argument("--no-sandbox")  # Chromium does not start as root otherwise.
        options.add_experimental_option(
            "prefs", {"download.default_directory": str(self.download_directory)})
        driver_path = shutil.which("chromedriver")
        assert driver_path, "chromedriver is not on PATH; Debian has it in chromium-driver"
        self.driver = webdriver.Chrome(service=Service(driver_path), options=options)
        testbed.callback(self.driver.quit)

    def evaluate_script(self, expression: str, *arguments: object) -> Any:
        return self.driver.execute_script(f"return {expression}", *arguments)

    def list_texts(self, selector: str) -> list[str]:
        """Of the visible elements."""
        return list(self.evaluate_script(
            "[...document.querySelectorAll(arguments[0])].filter((node) => node.checkVisibility())"
            ".map((node) => node.innerText)", selector))

    def wait_for_text(self, selector: str, text: str) -> None:
        try:
            wait_until(lambda: any(text in actual for actual in self.list_texts(selector)),
                       f"{text!r} in {selector}")
        except TimeoutError as error:
            raise TimeoutError(f"{error}; the page shows {self.list_texts('body')}") from None

    def click_element(self, selector: str, text: str) -> None:
        """Waits for the first element with exactly this text, which a refresh may replace."""
        def try_click() -> bool:
            try:
                next(element for element in self.driver.find_elements(By.CSS_SELECTOR, selector)
                     if element.text == text).click()
            except (StopIteration, WebDriverException):
                return False
            return True
        wait_until(try_click, f"a click on {text!r} in {selector}")

    def type_text(self, selector: str, text: str) -> None:
        element = self.driver.find_element(By.CSS_SELECTOR, selector)
        element.clear()
        element.send_keys(text)

    def list_script_errors(self) -> list[str]:
        """Exceptions and violations of the content security policy since the last call."""
        return [entry["message"] for entry in self.driver.get_log("browser")
                if entry["level"] == "SEVERE" and entry["source"] != "network"]

    def save_screenshot(self, path: Path, width: int, height: int) -> None:
        self.driver.execute_cdp_cmd("Emulation.setScrollbarsHidden", {"hidden": True})
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": width, "height": height, "deviceScaleFactor": 1, "mobile": False})
        path.write_bytes(self.driver.get_screenshot_as_png())
