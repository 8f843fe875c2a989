#!/bin/bash
# Builds the arm64 programs and Debian packages in build/arm64, and runs the unit tests of the truck's
# layers under qemu-user. Needs the packages g++-aarch64-linux-gnu and qemu-user, but not root: the
# arm64 libraries are unpacked into build/arm64-sysroot, and the host's packages do not change.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

sysroot=$PWD/build/arm64-sysroot
libraries=(libabsl-dev libboost-dev libc6-dev libcli11-dev libcurl4-openssl-dev libexpected-dev
  libfmt-dev libgmock-dev libisal-dev libmnl-dev libpugixml-dev librapidcheck-dev libspdlog-dev libssl-dev
  libtomlplusplus-dev nlohmann-json3-dev prometheus-cpp-dev zlib1g-dev libprotozero-dev libzstd-dev
  libbz2-dev liblzma-dev libunistring-dev rapidjson-dev)
truck_layers=(
  base os/config os/runtime transport/wire transport/congestion transport/tcp transport/mptcp
  transport/tls transport/io upload/protocol upload/client truck/source truck/send truck/agent
  truck/agent/io truck/control truck/library truck/stream upload/compression upload/ranges
)

# qemu-user 7.2 implements neither openat2 nor the socket options of a listening server.
unsupported_tests=('Loopback/NetworkTest.*' FileSourceTest.StaysBelowTheRootDirectory
  StoredFilesTest.DirectoryThatBecomesALinkIsNotFollowed 'AgentTest.*' 'FollowTest.*'
  'RemoteControlTest.*' '*/RotationTest.*')

run_apt() {
  apt-get -qq -o APT::Architecture=arm64 -o APT::Architectures=arm64 -o Dir::State="$sysroot/state" \
    -o Dir::State::status="$sysroot/state/status" -o Dir::Cache="$sysroot/cache" \
    -o APT::Sandbox::User="$(id -un)" "$@"
}

unpack_libraries() {
  rm -rf "$sysroot"
  mkdir -p "$sysroot"/{root,state/lists/partial,cache/archives/partial}
  touch "$sysroot/state/status"
  run_apt update
  run_apt install --download-only --no-install-recommends "${libraries[@]}"
  for package in "$sysroot"/cache/archives/*.deb; do dpkg-deb -x "$package" "$sysroot/root"; done
  find "$sysroot/root" -type l -lname '/*' -print0 | while read -r -d '' link; do
    ln -snf "$sysroot/root$(readlink "$link")" "$link"
  done
  echo "${libraries[*]}" > "$sysroot/libraries"
}

# Prints the packages that contain the shared libraries which the program $1 names.
list_library_packages() {
  local patterns package
  patterns=$(aarch64-linux-gnu-objdump -p "build/arm64/$1" | awk '$1 == "NEEDED" { print "/" $2 }')
  for package in "$sysroot"/cache/archives/lib*_arm64.deb; do
    if dpkg-deb --fsys-tarfile "$package" | tar -t | grep -F "$patterns" | grep -v '\.py$' > /dev/null; then
      dpkg-deb -f "$package" Package
    fi
  done | paste -s -d , | sed 's/,/, /g'
}

[ "$(cat "$sysroot/libraries" 2> /dev/null)" = "${libraries[*]}" ] || unpack_libraries
export CMAKE_BUILD_PARALLEL_LEVEL=${JOBS:-$(nproc)}
cmake --preset release -B build/arm64 --toolchain "$PWD/cmake/arm64.cmake" -DCMAKE_INSTALL_PREFIX=/usr

tested_layers=()
for layer in "${truck_layers[@]}"; do
  if compgen -G "src/$layer/*_test.cc" > /dev/null; then tested_layers+=("${layer//\//_}"); fi
done
cmake --build build/arm64 --target haul haul-truck haul_shared "${tested_layers[@]/%/_test}"
echo "Skipped under qemu-user: ${unsupported_tests[*]}"
GTEST_FILTER=-$(IFS=: && echo "${unsupported_tests[*]}") \
  ctest --test-dir build/arm64 --output-on-failure --parallel "$CMAKE_BUILD_PARALLEL_LEVEL" \
  -R "^($(IFS='|' && echo "${tested_layers[*]}"))$"

for program in haul haul-truck; do
  cmake -B build/arm64 "-D${program}_LIBRARY_PACKAGES=$(list_library_packages "$program")" > /dev/null
done
cpack --config build/arm64/CPackConfig.cmake -B build/arm64
