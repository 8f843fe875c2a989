#!/bin/bash
# Installs the S3 server of the tests into build/tools/bin, unless it is on PATH. Debian has none.
set -euo pipefail
cd "$(dirname "$0")/.."

if command -v minio > /dev/null || [ -x build/tools/bin/minio ]; then exit 0; fi
if ! command -v micromamba > /dev/null; then
  echo "the S3 tests need minio on PATH, or micromamba to install conda-forge's minio-server" >&2
  exit 1
fi
micromamba create --quiet --yes --prefix "$PWD/build/tools" --channel conda-forge minio-server
