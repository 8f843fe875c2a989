#!/bin/bash
# Builds the libFuzzer targets with ASan and UBSan, and runs each for SECONDS.
#
#   scripts/fuzz.sh SECONDS [NAME...]     NAME as in fuzz/NAME_fuzzer.cc; the default is every target
#
# JOBS targets run at once. fuzz/seeds/NAME holds optional first inputs. Corpora, logs and failing
# inputs stay in build/fuzz/runs/NAME. With 0 SECONDS it only builds.
set -euo pipefail
cd "$(dirname "$0")/.."

seconds=${1:?usage: scripts/fuzz.sh SECONDS [NAME...]}
shift
job_count=${JOBS:-$(nproc)}
names=("$@")
if [ ${#names[@]} -eq 0 ]; then
  for source in fuzz/*_fuzzer.cc; do names+=("$(basename "$source" _fuzzer.cc)"); done
fi

run_fuzzer() {
  local name=$1 seconds=$2 directory=build/fuzz/runs/$1 seed_directories=()
  mkdir -p "$directory/corpus"
  if [ -d "fuzz/seeds/$name" ]; then seed_directories=("fuzz/seeds/$name"); fi
  if "build/fuzz/${name}_fuzzer" -max_total_time="$seconds" -timeout=25 -len_control=10 \
    -artifact_prefix="$directory/" "$directory/corpus" "${seed_directories[@]}" \
    > "$directory/log" 2>&1; then
    echo "$name: passed $(grep DONE "$directory/log")"
  else
    tail -n 40 "$directory/log"
    echo "$name: FAILED, see $directory/log"
    return 1
  fi
}
export -f run_fuzzer

CC=clang-16 CXX=clang++-16 cmake --preset asan -B build/fuzz -DHAUL_WARNINGS_AS_ERRORS=OFF \
  -DHAUL_SANITIZERS=address,undefined,fuzzer-no-link > /dev/null
cmake --build build/fuzz --parallel "$job_count" --target "${names[@]/%/_fuzzer}"
if [ "$seconds" = 0 ]; then exit 0; fi
# shellcheck disable=SC2016 # The inner shell expands its arguments.
printf '%s\n' "${names[@]}" |
  xargs -P "$job_count" -I '{}' bash -c 'run_fuzzer "$1" "$2"' run_fuzzer '{}' "$seconds"
