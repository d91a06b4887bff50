#!/usr/bin/env bash
# Runs many simulation schedules in parallel processes, and prints the failed seeds and the total coverage.
# Usage: scripts/simulate.sh OUTPUT_DIRECTORY [FIRST_SEED [SEED_COUNT [PROCESS_COUNT]]]
# The logs, and the trace of each failed schedule, stay in OUTPUT_DIRECTORY, which must not exist.
# Three of four batches of seeds run in the scaled build, and one of nine adds and removes nodes (docs/design/simulation.md).
# TEST_PREFIX selects another kind of schedule: TestWide, TestConditional, TestVersion, TestRange or TestPaced.
set -euo pipefail

mkdir "${1:?usage: $0 OUTPUT_DIRECTORY [FIRST_SEED [SEED_COUNT [PROCESS_COUNT]]]}"
output_directory=$(cd "$1" && pwd)
first_seed=${2:-0} seed_count=${3:-100000} process_count=${4:-$(nproc)}
test_prefix=${TEST_PREFIX:-Test} batch_size=100 end_seed=$((first_seed + seed_count))

cd "$(dirname "$0")/.."
export CGO_ENABLED=0
go test -c -o "$output_directory/ordinary.test" ./internal/testkit/simulation
mkdir "$output_directory/overlay"
(cd internal/testkit/simulation && "$output_directory/ordinary.test" -test.run='^TestScaledSeeds$' -scaled-directory="$output_directory/overlay")
cd "$output_directory"
mv overlay/variant scaled.test

# A schedule is sequential in simulated time, so separate single-threaded processes are the fastest.
export GOMAXPROCS=1 GOGC=400 TMPDIR=$output_directory
for ((seed = first_seed; seed < end_seed; seed += batch_size)); do
  build=scaled
  ((seed / batch_size % 4 > 0)) || build=ordinary
  test_name=${test_prefix}Seeds count=$((end_seed - seed < batch_size ? end_seed - seed : batch_size))
  # The move tests of the last four kinds run a quarter of their flag's count.
  kind_count=$count
  ((seed / batch_size % 9 != 8)) || test_name=${test_prefix}MoveSeeds kind_count=$((4 * count))
  count_flags=(-{,move-,wide-,wide-move-}seeds="$count" -{conditional,version,range,paced}-seeds="$kind_count")
  echo "./$build.test -test.run='^$test_name$' -test.v -seed=$seed ${count_flags[*]} >$seed-$build.log 2>&1 || true"
done | xargs -P "$process_count" -I{} sh -c {}

awk -v expected_count="$seed_count" '
  /--- PASS: Test[A-Za-z]*Seeds\// { passed_count++ }
  /--- FAIL: Test[A-Za-z]*Seeds\/|^panic:|^fatal error:/ { print FILENAME ": " $0 }
  /coverage: map\[/ {
    gsub(/.*\[|\]/, "")
    for (field = 1; field <= NF; field++) { split($field, pair, ":"); totals[pair[1]] += pair[2] }
  }
  END {
    for (name in totals) printf "%-20s %.0f\n", name, totals[name] | "sort"
    close("sort")
    printf "%d of %d schedules passed\n", passed_count, expected_count
    exit passed_count != expected_count
  }' ./*.log
