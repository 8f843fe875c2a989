#!/bin/bash
# Shows that the simulation suites can fail: applies each patch of tests/planted_bugs to a scratch
# copy of the sources, and expects both a named test and a random seed to fail because of it.
#
#   scripts/plant_bugs.sh [NAME...]     NAME as in tests/planted_bugs/NAME.patch; the default is all
#
# The copy and the logs stay in build/planted.
set -euo pipefail
cd "$(dirname "$0")/.."

job_count=${JOBS:-$(nproc)}
scratch_directory=$PWD/build/planted
names=("$@")
if [ ${#names[@]} -eq 0 ]; then
  for path in tests/planted_bugs/*.patch; do names+=("$(basename "$path" .patch)"); done
fi

# Writes the failing tests and seeds, one per line, to NAME.failures.
run_suites() {
  local name=$1 index
  cmake --build build/release --parallel "$job_count" --target haul simulation_test > "$name.build"
  for ((index = 0; index < job_count; ++index)); do
    GTEST_TOTAL_SHARDS=$job_count GTEST_SHARD_INDEX=$index build/release/simulation_test \
      --gtest_filter=-RandomRunTest.* > "$name.test$index" 2>&1 &
  done
  wait
  {
    build/release/haul stress transport --count 1000 --jobs "$job_count" || true
    build/release/haul stress cluster --count 100 --jobs "$job_count" || true
  } > "$name.seeds" 2> "$name.errors"
  {
    sed -nE 's/^\[  FAILED  \] ([^ ,]+\.[^ ,]+).*/test \1/p' "$name".test*
    sed -nE 's/^FAILED haul stress ([^:]+):.*/seed \1/p' "$name.seeds"
  } | sort -u > "$name.failures"
}

mkdir -p "$scratch_directory"
rm -rf "$scratch_directory"/{src,tests}
git ls-files -z | xargs -0 cp --parents -t "$scratch_directory"
cd "$scratch_directory"
cmake --preset release -DHAUL_WARNINGS_AS_ERRORS=OFF > /dev/null
run_suites unchanged
echo "unchanged: $(wc -l < unchanged.failures) failures, which are not counted below"

exit_code=0
for name in "${names[@]}"; do
  patch --silent -p1 < "tests/planted_bugs/$name.patch"
  run_suites "$name"
  patch --silent -p1 --reverse < "tests/planted_bugs/$name.patch"
  comm -13 unchanged.failures "$name.failures" > "$name.detections"
  test_count=$(grep -c '^test ' "$name.detections" || true)
  seed_count=$(grep -c '^seed ' "$name.detections" || true)
  verdict=detected
  if [ "$test_count" -eq 0 ] || [ "$seed_count" -eq 0 ]; then verdict=MISSED exit_code=1; fi
  echo "$name: $verdict, by $test_count named tests and $seed_count of 1100 seeds"
done
exit $exit_code
