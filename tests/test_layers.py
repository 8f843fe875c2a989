"""Every include between the directories of src/ follows a dependency that CMake declares."""

import graphlib
import re

from harness.testbed import REPOSITORY_ROOT

SOURCE_ROOT = REPOSITORY_ROOT / "src"
# Targets that provide only some headers of a layer.
INTERFACE_HEADERS = {"storage_interface": "storage/ingest.h"}


def read_dependencies():
    """Returns the direct dependencies of each layer, without those of its tests."""
    dependencies = {name: {"base"} for name in INTERFACE_HEADERS}
    for path in SOURCE_ROOT.glob("*/CMakeLists.txt"):
        if match := re.search(r"add_layer\((\w+)(.*?)(TEST_DEPENDS|\))", path.read_text(), re.S):
            dependencies[match[1]] = set(re.findall(r"haul_(\w+)", match[2]))
    return dependencies


def find_reachable_layers(dependencies):
    """Raises graphlib.CycleError if layers depend on each other."""
    reachable = {}
    for layer in graphlib.TopologicalSorter(dependencies).static_order():
        reachable[layer] = {layer}.union(*(reachable[other] for other in dependencies[layer]))
    return reachable


def list_includes(layer):
    """Yields the source file and the header of each include from src/ in production code."""
    for path in (SOURCE_ROOT / layer).rglob("*"):
        if (path.suffix not in (".h", ".cc") or path.stem.endswith("_test")
                or path.parent.name in ("testing", "benchmark")):
            continue
        for header in re.findall(r'^#include "(.+)"', path.read_text(), re.M):
            if (SOURCE_ROOT / header).exists():
                yield path.relative_to(SOURCE_ROOT), header


def test_includes_follow_the_declared_dependencies():
    reachable = find_reachable_layers(read_dependencies())
    assert {"base", "mptcp", "server"} <= reachable.keys()
    violations = [
        f"{path} includes {header}" for layer, allowed in reachable.items()
        for path, header in list_includes(layer)
        if header.partition("/")[0] not in allowed
        and header not in {INTERFACE_HEADERS.get(name) for name in allowed}]
    assert violations == []


def test_protocol_layers_and_truck_programs_stay_below_the_server():
    reachable = find_reachable_layers(read_dependencies())
    for layer in ("cluster", "emulator", "simulation", "upload"):
        assert "runtime" not in reachable[layer], layer
    for layer in ("agent", "library", "send"):
        assert "storage" not in reachable[layer], layer
