#!/bin/bash
# Shows that the suites can fail: applies each patch of tests/planted_bugs to a scratch copy of the
# sources, and expects both a named test and a random seed to fail that pass without the patch. A
# patch whose description has a line "Needs no seed: REASON" needs only the test, and one with
# "Suite: NAME" takes its seeds from that suite of `haul stress`.
#
#   scripts/plant_bugs.sh [NAME...]     NAME as in tests/planted_bugs/NAME.patch; the default is all
#
# The copy and the logs stay in build/planted.
set -euo pipefail
cd "$(dirname "$0")/.."

job_count=${JOBS:-$(nproc)}
max_batch_count=20
names=("$@")
if [ ${#names[@]} -eq 0 ]; then
  for path in tests/planted_bugs/*.patch; do names+=("$(basename "$path" .patch)"); done
fi

build_programs() {
  cmake --build build/release --parallel "$job_count" --target haul "${test_programs[@]}" \
    >> build.log
}

# Prints each test of the current build that fails, and passes in the unchanged build.
find_failing_tests() {
  local program test
  for program in "${test_programs[@]}"; do
    "build/release/$program" --gtest_filter="$test_filter" > "$name.$program.log" 2>&1 || true
    sed -nE 's/^\[  FAILED  \] ([^ ,]+\.[^ ,]+).*/\1/p' "$name.$program.log" | sort -u |
      while read -r test; do
        if "unchanged/$program" --gtest_filter="$test" > /dev/null; then echo "$test"; fi
      done
  done
}

# The same for the seeds of one batch, with their messages.
find_failing_seeds() {
  local suite=$1 first_seed=$2 count=$3 seed message
  { build/release/haul stress "$suite" --seed "$first_seed" --count "$count" --jobs "$job_count" ||
    true; } 2> /dev/null | sed -nE 's/^FAILED .* --seed ([0-9]+): /\1 /p' |
    while read -r seed message; do
      if unchanged/haul stress "$suite" --seed "$seed" > /dev/null 2>&1; then
        echo "$seed $message"
      fi
    done
}

mkdir -p build/planted/unchanged
rm -rf build/planted/{src,tests,fuzz}
git ls-files -z | xargs -0 cp --parents -t build/planted
cd build/planted
cmake --preset release -DHAUL_WARNINGS_AS_ERRORS=OFF > /dev/null
test_programs=(tools_simulation_test server_cluster_test transport_mptcp_test transport_tls_test)
build_programs
cp build/release/haul "${test_programs[@]/#/build/release/}" unchanged

exit_code=0
for name in "${names[@]}"; do
  patch_path=tests/planted_bugs/$name.patch
  suite=$(sed -n 's/^Suite: //p' "$patch_path")
  case ${suite:=transport} in
    transport | stream) batch_size=1000 test_filter='-Random*' ;;
    *)
      batch_size=100
      test_filter='*ScheduleTest.*:OverloadTest.*:CatchUpTest.*:HandoffTest.*:FenceTest.*:ErasureTest.*'
      ;;
  esac
  needs_seed=true
  if grep -q '^Needs no seed:' "$patch_path"; then needs_seed=false; fi
  patch --silent --forward --fuzz=0 -p1 < "$patch_path"
  build_programs
  find_failing_tests > "$name.tests"
  : > "$name.seeds"
  for ((batch_count = 0; batch_count < max_batch_count; ++batch_count)); do
    if ! $needs_seed || [ -s "$name.seeds" ]; then break; fi
    find_failing_seeds "$suite" $((1 + batch_count * batch_size)) "$batch_size" > "$name.seeds"
  done
  patch --silent --reverse -p1 < "$patch_path"
  verdict=detected
  if [ ! -s "$name.tests" ] || { $needs_seed && [ ! -s "$name.seeds" ]; }; then
    verdict=MISSED exit_code=1
  fi
  echo "$name: $verdict, by $(wc -l < "$name.tests") named tests and" \
    "$(wc -l < "$name.seeds") of $((batch_count * batch_size)) $suite seeds"
done
exit $exit_code
