"""Includes between the directories of src/ follow CMake's dependencies and the group order."""

import graphlib
import re
from pathlib import PurePath

from harness.testbed import REPOSITORY_ROOT

SOURCE_ROOT = REPOSITORY_ROOT / "src"
# A group may use only the groups before it.
GROUPS = ["base", "os", "transport", "upload", "truck", "server", "admin", "tools"]
# Layers that perform no I/O and read no clock.
PROTOCOL_LAYERS = ["server/cluster", "server/exporter", "tools/emulator", "tools/simulation",
                   "truck/agent", "truck/control", "upload/client", "upload/ranges",
                   "upload/server"]


def read_dependencies():
    """Returns the direct dependencies of each layer, without those of its tests."""
    targets = {}
    for path in SOURCE_ROOT.rglob("CMakeLists.txt"):
        if match := re.search(r"add_layer\((.*?)(TEST_DEPENDS|\))", path.read_text(), re.S):
            targets[str(path.parent.relative_to(SOURCE_ROOT))] = re.findall(r"haul_(\w+)", match[1])
    layers = {layer.replace("/", "_"): layer for layer in targets}
    return {layer: {layers[name] for name in names} for layer, names in targets.items()}


def find_reachable_layers():
    """Raises graphlib.CycleError if layers depend on each other."""
    dependencies = read_dependencies()
    reachable = {}
    for layer in graphlib.TopologicalSorter(dependencies).static_order():
        reachable[layer] = {layer}.union(*(reachable[other] for other in dependencies[layer]))
    return reachable


def find_layer(path, layers):
    return next((str(parent) for parent in PurePath(path).parents if str(parent) in layers), None)


def list_includes():
    """Yields the source file and the header of each include from src/ in production code."""
    for path in SOURCE_ROOT.rglob("*"):
        if (path.suffix not in (".h", ".cc") or path.stem.endswith("_test")
                or path.parent.name in ("testing", "benchmark")):
            continue
        for header in re.findall(r'^#include "(.+)"', path.read_text(), re.M):
            if (SOURCE_ROOT / header).exists():
                yield path.relative_to(SOURCE_ROOT), header


def test_includes_follow_the_declared_dependencies():
    reachable = find_reachable_layers()
    includes = [(path, header) for path, header in list_includes() if path.parts[0] != "cli"]
    assert len(includes) > 1000
    assert [f"{path} includes {header}" for path, header in includes
            if find_layer(header, reachable) not in reachable[find_layer(path, reachable)]] == []


def test_groups_use_only_earlier_groups_and_the_server_uses_no_truck_code():
    for layer, used_layers in find_reachable_layers().items():
        group = PurePath(layer).parts[0]
        used_groups = {PurePath(other).parts[0] for other in used_layers}
        assert used_groups <= set(GROUPS[:GROUPS.index(group) + 1]), layer
        assert group != "server" or "truck" not in used_groups, layer


def test_protocol_layers_use_no_io_layer():
    reachable = find_reachable_layers()
    for layer in PROTOCOL_LAYERS:
        assert [other for other in reachable[layer]
                if other == "os/runtime" or other.endswith("/io")] == [], layer


def test_parts_of_a_layer_include_only_earlier_parts():
    ranks = {}
    for path in SOURCE_ROOT.rglob("CMakeLists.txt"):
        if match := re.search(r"PARTS ([a-z_ ]+)", path.read_text()):
            layer = path.parent.relative_to(SOURCE_ROOT)
            # The files in the layer's own directory may use every part.
            for rank, directory in enumerate([*(layer / part for part in match[1].split()), layer]):
                ranks[directory] = (layer, rank)
    pairs = [(path, header, ranks[path.parent], ranks[PurePath(header).parent])
             for path, header in list_includes()
             if path.parent in ranks and PurePath(header).parent in ranks]
    assert len(pairs) > 300
    assert [f"{path} includes {header}" for path, header, source, target in pairs
            if source[0] == target[0] and source[1] < target[1]] == []
