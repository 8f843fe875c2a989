#!/bin/bash
# Installs the missing Debian 12 packages of each GROUP, with sudo unless run as root.
#
#   scripts/install_packages.sh GROUP...     GROUP is build, demo, test, develop, package or cross
set -euo pipefail

build_packages=(
  cmake g++ make ninja-build pkg-config libabsl-dev libboost-dev libcli11-dev libcurl4-openssl-dev
  libexpected-dev libfmt-dev libgmock-dev libgtest-dev libisal-dev libmnl-dev libprotozero-dev
  libpugixml-dev libspdlog-dev libssl-dev libtomlplusplus-dev libzstd-dev nlohmann-json3-dev
  rapidjson-dev libmimalloc2.0
  libbz2-dev liblzma-dev libunistring-dev prometheus-cpp-dev zlib1g-dev
)
if [ "$(uname -m)" = x86_64 ]; then build_packages+=(libipsec-mb-dev); fi
demo_packages=("${build_packages[@]}" python3)
test_packages=(
  "${demo_packages[@]}" curl etcd-client etcd-server ethtool iproute2 libfaketime nftables openssl
  procps prometheus python3-boto3 python3-jsonschema python3-pytest python3-pytest-xdist
  python3-yaml e2fsprogs logrotate strace tayga tcpdump time tshark chromium chromium-driver
  python3-selenium python3-redis redis-server exfatprogs exfat-fuse bzip2 xz-utils zstd
)
develop_packages=(
  "${test_packages[@]}" clang-16 clang-format-16 clang-tidy-16 flake8 git libclang-rt-16-dev mypy
  python3-matplotlib rumur shellcheck eslint node-chalk node-js-yaml node-strip-ansi node-text-table
)

packaging_packages=(dpkg-dev file)
cross_packages=(g++-aarch64-linux-gnu qemu-user)

packages=()
for group in "${@:?usage: scripts/install_packages.sh GROUP...}"; do
  case $group in
    build) packages+=("${build_packages[@]}") ;;
    demo) packages+=("${demo_packages[@]}") ;;
    test) packages+=("${test_packages[@]}") ;;
    develop) packages+=("${develop_packages[@]}") ;;
    package) packages+=("${packaging_packages[@]}") ;;
    cross) packages+=("${cross_packages[@]}") ;;
    *) echo "unknown package group '$group'" >&2 && exit 2 ;;
  esac
done

if ! command -v apt-get > /dev/null; then
  echo "apt-get not found; continuing on the assumption that you have: ${packages[*]}" >&2
  exit 0
fi

missing_packages=()
for package in "${packages[@]}"; do
  if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2> /dev/null) != installed* ]]; then
    missing_packages+=("$package")
  fi
done
if [ ${#missing_packages[@]} -eq 0 ]; then exit 0; fi

echo "Installing ${missing_packages[*]}"
apt_command=(env DEBIAN_FRONTEND=noninteractive apt-get -q)
if [ "$(id -u)" -ne 0 ]; then apt_command=(sudo "${apt_command[@]}"); fi
"${apt_command[@]}" update
"${apt_command[@]}" install -y --no-install-recommends "${missing_packages[@]}"
