#!/bin/bash
# Builds the earlier releases from git's history into build/releases/VERSION/haul, for the upgrade tests.
set -euo pipefail
cd "$(dirname "$0")/.."

for release in 0.2.1:85e5747 0.3.0:63c6e2d0; do
  directory=build/releases/${release%:*}
  if [ -x "$directory/haul" ]; then continue; fi
  mkdir -p "$directory/source"
  git archive "${release#*:}" | tar -x -C "$directory/source"
  cmake -G Ninja -S "$directory/source" -B "$directory/source/build" -DHAUL_BUILD_TESTS=OFF \
    -DHAUL_WARNINGS_AS_ERRORS=OFF -DCMAKE_CXX_FLAGS=-O1 -DCMAKE_UNITY_BUILD=ON \
    -DCMAKE_CXX_COMPILER_LAUNCHER="$PWD/scripts/compile_unity_source.sh" > /dev/null
  cmake --build "$directory/source/build" --parallel "${JOBS:-$(nproc)}" --target haul
  mv "$directory/source/build/haul" "$directory/haul"
  rm -r "$directory/source"
done
