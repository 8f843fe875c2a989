#!/bin/bash
# Builds an earlier release from git's history into build/releases/VERSION/haul, for the upgrade tests.
#
#   scripts/build_release.sh VERSION...     VERSION is 0.1.1 or 0.2.0
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A commits=([0.1.1]=5633514 [0.2.0]=0a752bc [0.2.1]=85e5747)
for version in "${@:?usage: scripts/build_release.sh VERSION...}"; do
  directory=build/releases/$version
  if [ -x "$directory/haul" ]; then continue; fi
  mkdir -p "$directory/source"
  git archive "${commits[$version]:?is not a release}" | tar -x -C "$directory/source"
  cmake -G Ninja -S "$directory/source" -B "$directory/source/build" -DHAUL_BUILD_TESTS=OFF \
    -DHAUL_WARNINGS_AS_ERRORS=OFF -DCMAKE_CXX_FLAGS=-O1 -DCMAKE_UNITY_BUILD=ON \
    -DCMAKE_CXX_COMPILER_LAUNCHER="$PWD/scripts/compile_unity_source.sh" > /dev/null
  cmake --build "$directory/source/build" --parallel "${JOBS:-$(nproc)}" --target haul
  mv "$directory/source/build/haul" "$directory/haul"
  rm -r "$directory/source"
done
