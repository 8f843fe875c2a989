"""Each script in known_issues/ shows one open bug of the README's "Known issues", or one
condition of docs/guarantees.md.

A script runs the programs in its own namespaces. It exits with 0 for correct behaviour, 1 for its
bug and 2 for an error of its own; `--control` omits the trigger. The fix deletes the script.
"""

import os
import re
import shutil
import sys

import pytest

from harness.testbed import REPOSITORY_ROOT

DIRECTORY = REPOSITORY_ROOT / "tests/known_issues"
SCRIPT_NAMES = sorted(f"{path.parent.name}/{path.stem}" for path in DIRECTORY.glob("*/*.py")
                      if not path.name.startswith("harness"))
# These depend on a race, the kernel or the machine's speed, so they may pass.
INTERMITTENT_NAMES = ("overload/resident_memory_exceeds_limit",
                      "overload/slow_trucks_collapse_throughput")


class BugShown(Exception):
    pass


def make_case(name):
    marks = [pytest.mark.xfail(raises=BugShown, strict=name not in INTERMITTENT_NAMES,
                               reason="known issue")]
    if name.startswith("overload/"):
        marks.append(pytest.mark.exclusive)
    return pytest.param(name, marks=marks)


@pytest.mark.privileged
@pytest.mark.parametrize("name", map(make_case, SCRIPT_NAMES))
def test_known_issue(testbed, name):
    path = DIRECTORY / f"{name}.py"
    environment = os.environ | {"HAUL": str(testbed.binary), "MINIO": shutil.which("minio") or ""}
    script = testbed.start_process("script", [sys.executable, "-B", path], env=environment)
    exit_code = script.wait(timeout_s=600)
    if exit_code == 1:
        raise BugShown(script.read_stdout()[-1000:])
    assert exit_code == 0, script.read_stdout() + script.describe()


def test_the_readme_and_the_guarantees_link_each_script_once():
    text = "".join((REPOSITORY_ROOT / name).read_text()
                   for name in ("README.md", "docs/guarantees.md"))
    assert sorted(re.findall(r"tests/known_issues/(\S+)\.py\)", text)) == SCRIPT_NAMES
