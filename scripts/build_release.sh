#!/bin/bash
# Builds the previous release from git's history into build/releases/VERSION/haul, for the upgrade tests.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=85e5747
directory=build/releases/0.2.1
if [ -x "$directory/haul" ]; then exit; fi
mkdir -p "$directory/source"
git archive "$commit" | tar -x -C "$directory/source"
cmake -G Ninja -S "$directory/source" -B "$directory/source/build" -DHAUL_BUILD_TESTS=OFF \
  -DHAUL_WARNINGS_AS_ERRORS=OFF -DCMAKE_CXX_FLAGS=-O1 -DCMAKE_UNITY_BUILD=ON \
  -DCMAKE_CXX_COMPILER_LAUNCHER="$PWD/scripts/compile_unity_source.sh" > /dev/null
cmake --build "$directory/source/build" --parallel "${JOBS:-$(nproc)}" --target haul
mv "$directory/source/build/haul" "$directory/haul"
rm -r "$directory/source"
