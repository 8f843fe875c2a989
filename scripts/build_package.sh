#!/bin/bash
# Builds the Debian packages of this machine's architecture in build/package.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

cmake --preset release -B build/package -DHAUL_BUILD_TESTS=OFF -DCMAKE_INSTALL_PREFIX=/usr
cmake --build build/package --parallel "${JOBS:-$(nproc)}" --target package
