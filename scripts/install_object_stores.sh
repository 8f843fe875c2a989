#!/bin/bash
# Installs the S3 servers of the tests into build/tools/bin, unless they are on PATH. Debian has none.
set -euo pipefail
cd "$(dirname "$0")/.."

export PATH=$PWD/build/tools/bin:$PATH
if command -v minio > /dev/null && command -v weed > /dev/null; then exit 0; fi
if ! command -v micromamba > /dev/null; then
  echo "the S3 tests need minio and weed on PATH, or micromamba to install conda-forge's" \
    "minio-server and seaweedfs" >&2
  exit 1
fi
micromamba create --quiet --yes --prefix "$PWD/build/tools" --channel conda-forge \
  minio-server seaweedfs
