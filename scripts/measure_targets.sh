#!/usr/bin/env bash
# Starts a local cluster, runs benchmarks against it, prints one line for each run, and stops the cluster.
# Usage: scripts/measure_targets.sh DIRECTORY [DEV_FLAG...] [-- STEP...]
#
# A STEP is one argument: "load", "wave" or a scenario's name, then its flags, as in "slow-disk --force-walk".
# Without steps, it loads the dataset and runs every row of docs/performance.md, which takes about an hour.
# DIRECTORY keeps the cluster, so later calls need no load, and each step's JSON report and CSV series.
# The default layout needs 32 cores and 64 GiB. It needs jq, and shardwalk in PATH or in SHARDWALK.
set -euo pipefail

directory=${1:?usage: $0 DIRECTORY [DEV_FLAG...] [-- STEP...]}
shardwalk=${SHARDWALK:-shardwalk}
shift
dev_flags=(--nodes 48 --disks-per-node 8 --set-size 16 --parity 4)
while (($# > 0)) && [[ $1 != -- ]]; do
  dev_flags+=("$1")
  shift
done
steps=("${@:2}")
if ((${#steps[@]} == 0)); then
  steps=("load --concurrency 1024" cold-start single-lister rotate markers small-cache slow-disk
    "slow-disk --force-walk --duration 20s" node-failure amplification directories root-listing
    after-delete "small-objects --concurrency 1024" large-object memory)
fi

# Prints the summary of each run in a JSON report. Latencies are p50/p99/maximum in milliseconds.
print_summary() {
  jq --raw-output '
    def format: if . >= 100 then round elif . >= 10 then (. * 10 | round) / 10 else (. * 100 | round) / 100 end;
    def field($name; $value): if ($value // 0) == 0 then empty else "\($name)=\($value | format)" end;
    (.results[] | .summary as $summary | [
      " \(.name):", field("pass"; $summary.slowest_pass_seconds), field("rate"; $summary.requests_per_second),
      "ms=\([$summary.p50_ms, $summary.p99_ms, $summary.max_ms] | map(. // 0 | format) | join("/"))",
      field("write"; $summary.write_p99_ms), field("cpu"; $summary.server_cpu_ms_per_request),
      field("scan"; $summary.scanned_records_per_request), field("walks"; $summary.block_walks),
      field("fallbacks"; $summary.fallbacks), field("MiB"; $summary.peak_resident_mib),
      field("lost%"; 100 - ($summary.acknowledged_percent // 100)), field("errors"; $summary.errors),
      field("VIOLATIONS"; $summary.violations), if .valid then empty else "INVALID" end
    ] | join(" ")),
    ([.figures[]? | select(.name | test("other nodes|quarter")) | .value | format] | select(length > 0) | " figures: \(join(" "))")' "$1"
}

run_step() {
  local words report_path
  read -r -a words <<<"$1"
  report_path=$directory/reports/$(date +%s)-${words[0]}
  [[ ${words[0]} == load || ${words[0]} == wave ]] || words=(scenario "${words[@]}")
  local status=0 start_seconds=$SECONDS
  "$shardwalk" bench "${words[@]}" --dev-dir "$directory/cluster" --json --series "$report_path.csv" \
    >"$report_path.json" 2>"$report_path.log" || status=$?
  echo "$1 ($((SECONDS - start_seconds)) s)"
  print_summary "$report_path.json"
  ((status == 0)) || tail -n 1 "$report_path.log" | cut -c 1-200
  return "$status"
}

mkdir -p "$directory/reports"
"$shardwalk" dev --data-dir "$directory/cluster" "${dev_flags[@]}" >"$directory/server.log" 2>&1 &
server_pid=$!
trap 'kill "$server_pid" 2>/dev/null; wait' EXIT
until grep --quiet --word-regexp ready "$directory/server.log" && [[ -e $directory/cluster/dev.json ]]; do
  kill -0 "$server_pid" 2>/dev/null || { cat "$directory/server.log" >&2; exit 1; }
  sleep 0.2
done

exit_status=0
for step in "${steps[@]}"; do
  run_step "$step" || exit_status=1
done
exit "$exit_status"
