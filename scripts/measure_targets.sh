#!/usr/bin/env bash
# shellcheck disable=SC2329 # The start functions are called as "start_$store".
# Starts a local cluster, runs benchmarks against it, prints one line for each run, and stops the cluster.
# Usage: scripts/measure_targets.sh DIRECTORY [DEV_FLAG...] [-- STEP...]
#
# A STEP is one argument: "load", "wave" or a scenario's name, then its flags, as in "slow-disk --force-walk".
# A step that starts with "proxy", as in "proxy large-object", sends all its requests through a new proxy.
# The step "clients" times the workflows of six real clients, which must be in PATH with Go.
# The step "heal" empties the first disk, and times its catch-up and its rebuild.
# Without steps, it loads the dataset and runs every scenario, which takes about an hour.
# DIRECTORY keeps the cluster, so later calls need no load, and each step's JSON report and CSV series.
#
# Environment:
#   SHARDWALK                   the executable (default: shardwalk in PATH)
#   SHARDWALK_SERVER            the executable of the nodes, to time another release with the same client (default: SHARDWALK)
#   SERVER_CGROUP               the directory of a writable cgroup for Shardwalk's nodes, such as one with a memory limit
#   READY_TIMEOUT               the seconds for which the store may start (default 180)
#   STORE                       shardwalk (default), minio or seaweedfs; a peer needs its server in PATH, and root
#   RIG_NODES, DISKS_PER_NODE   the layout, in sets of 12+4 (default 48 and 8, for 32 cores and 64 GiB)
set -euo pipefail

shardwalk=${SHARDWALK:-shardwalk} store=${STORE:-shardwalk} node_count=${RIG_NODES:-48} disks_per_node=${DISKS_PER_NODE:-8}
directory=$(realpath --canonicalize-missing "${1:?usage: $0 DIRECTORY [DEV_FLAG...] [-- STEP...]}")

# A peer runs in a private network namespace, so nothing else can reach it and it can reach nothing else.
# Distributed MinIO refuses 127.0.0.1 inside a container, so the loopback device gets a second address.
peer_address=192.0.2.1
if [[ $store != shardwalk ]]; then
  [[ -v HAS_NETWORK_NAMESPACE ]] || HAS_NETWORK_NAMESPACE=1 exec unshare --net "$0" "$@"
  ip link set lo up
  ip address add "$peer_address/32" dev lo
fi

shift
dev_flags=()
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

log_path=$directory/server.log manifest_path=$directory/cluster/dev.json server_pids=() target_flags=()

wait_until() {
  local deadline=$((SECONDS + ${READY_TIMEOUT:-180}))
  until "$@"; do
    if ((SECONDS > deadline)) || ! kill -0 "${server_pids[@]}" 2>/dev/null; then
      echo "$store exited, or was not ready within ${READY_TIMEOUT:-180} s. The end of $log_path:" >&2
      tail -n 5 "$log_path" >&2
      exit 1
    fi
    sleep 0.2
  done
}

start_shardwalk() {
  (
    [[ -z ${SERVER_CGROUP:-} ]] || echo "$BASHPID" >"$SERVER_CGROUP/cgroup.procs"
    exec "${SHARDWALK_SERVER:-$shardwalk}" dev --data-dir "$directory/cluster" --nodes "$node_count" --disks-per-node "$disks_per_node" \
      --set-size 16 --parity 4 "${dev_flags[@]}"
  ) >"$log_path" 2>&1 &
  server_pids+=($!)
  wait_until grep --quiet 'is ready' "$log_path"
  target_flags=(--dev-dir "$directory/cluster")
}

# Points the steps at the peer's endpoints, whose ports are 9001 to $1.
describe_peer() {
  mkdir -p "$directory/cluster"
  export AWS_ACCESS_KEY_ID=benchmark AWS_SECRET_ACCESS_KEY=benchmark-secret AWS_REGION=us-east-1
  target_flags=(--endpoints "http://$peer_address:{9001..$1}")
  jq --null-input --arg endpoint "http://$peer_address:9001" \
    '{access_key: env.AWS_ACCESS_KEY_ID, secret_key: env.AWS_SECRET_ACCESS_KEY, region: env.AWS_REGION, nodes: [{$endpoint}]}' >"$manifest_path"
}

start_minio() {
  local last_port=$((9000 + node_count)) disks=() disk port origin
  describe_peer "$last_port"
  # Each 16 consecutive disks form a set, so this order spreads a set over as many nodes as possible.
  for disk in $(seq "$disks_per_node"); do
    for port in $(seq 9001 "$last_port"); do
      ((node_count == 1)) && origin='' || origin=http://$peer_address:$port
      disks+=("$origin$directory/cluster/$port/$disk")
    done
  done
  for port in $(seq 9001 "$last_port"); do
    MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_BROWSER=off \
      MINIO_CI_CD=on MINIO_ERASURE_SET_DRIVE_COUNT=16 MINIO_STORAGE_CLASS_STANDARD=EC:4 \
      minio server --certs-dir "$directory/certificates" --address "$peer_address:$port" "${disks[@]}" >>"$log_path" 2>&1 &
    server_pids+=($!)
  done
  for port in $(seq 9001 "$last_port"); do
    wait_until curl --silent --fail --noproxy '*' --output /dev/null "http://$peer_address:$port/minio/health/cluster"
  done
}

# SeaweedFS is one process with one copy of the data, whatever the layout.
start_seaweedfs() {
  describe_peer 9001
  weed server -dir="$directory/cluster" -ip="$peer_address" -volume.max=200 -master.volumeSizeLimitMB=1024 \
    -s3 -s3.port=9001 >"$log_path" 2>&1 &
  server_pids+=($!)
  wait_until curl --silent --noproxy '*' --output /dev/null "http://$peer_address:9001/"
  # The S3 port opens before the first volumes exist.
  "$shardwalk" bench load "${target_flags[@]}" --bucket warm-up --objects 100 --seed 1 >>"$log_path" 2>&1
}

# Prints the summary of each run in a JSON report. Latencies are p50/p99/maximum in milliseconds.
print_summary() {
  jq --raw-output '
    def format: if . >= 100 then round elif . >= 10 then (. * 10 | round) / 10 else (. * 100 | round) / 100 end;
    def field($name; $value): if ($value // 0) == 0 then empty else "\($name)=\($value | format)" end;
    (.results[]? | .summary as $summary | [
      " \(.name):", field("pass"; $summary.slowest_pass_seconds), field("rate"; $summary.requests_per_second),
      "ms=\([$summary.p50_ms, $summary.p99_ms, $summary.max_ms] | map(. // 0 | format) | join("/"))",
      field("write"; $summary.write_p99_ms), field("cpu"; $summary.server_cpu_ms_per_request),
      field("scan"; $summary.scanned_records_per_request), field("walks"; $summary.block_walks),
      field("fallbacks"; $summary.fallbacks), field("MiB"; $summary.peak_resident_mib),
      field("proxyCPU"; $summary.proxy_cpu_ms_per_request), field("proxyMiB"; $summary.proxy_peak_resident_mib),
      field("wait%"; $summary.median_wait_percent), field("maxWait%"; $summary.max_wait_percent),
      field("lost%"; 100 - ($summary.acknowledged_percent // 100)), field("errors"; $summary.errors),
      field("VIOLATIONS"; $summary.violations), if .valid then empty else "INVALID" end
    ] | join(" ")),
    ([.figures[]? | select(.name | test("other nodes|quarter|shared proxy")) | .value | format] | select(length > 0) | " figures: \(join(" "))")' "$1"
}

# Prints each client's seconds for upload, upload again, copy, move, download, download again and delete.
run_clients() {
  local status=0
  go -C "$(dirname "$0")/.." test -v -count=1 -tags clients -run TestClientWorkflows ./internal/testkit/e2e \
    -clients.manifest "$manifest_path" -clients.files 1000 -clients.large-bytes 268435456 >"$1.log" 2>&1 || status=$?
  awk '$2 == "step" && $4 ~ /^(small|large)-/ && $4 !~ /cleanup/ { times[$3] = times[$3] ($4 ~ /upload$/ ? " " substr($4, 1, 5) "=" : "/") sprintf("%.2f", $5) }
    END { for (client in times) print " " client ":" times[client] | "sort" }' "$1.log"
  return "$status"
}

# Prints the seconds until an emptied disk votes again, and until it has all its shards.
run_heal() {
  local node_url start=$SECONDS voting_seconds=''
  node_url=$(jq --raw-output '.nodes[0].endpoint' "$manifest_path")
  # The node may create files during the deletion.
  find "$(jq --raw-output '.nodes[0].disks[0].path' "$manifest_path")" -mindepth 1 -delete 2>"$1.log" || true
  wait_until is_unready "$node_url"
  while is_unready "$node_url"; do
    kill -0 "${server_pids[@]}" || return
    if [[ -z $voting_seconds ]] && has_rebuilt_payloads; then
      voting_seconds=$((SECONDS - start))
    fi
    sleep 1
  done
  echo " heal: votes=${voting_seconds:-$((SECONDS - start))} healed=$((SECONDS - start))"
}

is_unready() { ! curl --silent --fail --noproxy '*' --output /dev/null "$1/-/ready"; }

has_rebuilt_payloads() {
  curl --silent --noproxy '*' "$(jq --raw-output '.nodes[0].metrics_url' "$manifest_path")" | grep '^shardwalk_.*rebuilt_payloads_total [1-9]' >/dev/null
}

run_benchmark() {
  local report_path=$1 words=("${@:2}") status=0
  [[ $2 == load || $2 == wave ]] || words=(scenario "${words[@]}")
  "$shardwalk" bench "${words[@]}" "${target_flags[@]}" --json --series "$report_path.csv" \
    >"$report_path.json" 2>"$report_path.log" || status=$?
  print_summary "$report_path.json"
  return "$status"
}

# The body is a subshell, so that the credentials, target_flags and the trap apply to this step only.
run_through_proxy() (
  address=127.0.0.1:$(jq '(.nodes[0].endpoint | split(":")[-1] | tonumber) + 3 * (.nodes | length) + 1' "$manifest_path")
  "$shardwalk" proxy --listen "$address" "${target_flags[@]}" >"$1.log" 2>&1 &
  proxy_pid=$!
  trap 'kill "$proxy_pid"; wait' EXIT
  wait_until curl --silent --fail --noproxy '*' --output /dev/null "http://$address/-/available"
  read -r AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_REGION < <(jq --raw-output '[.access_key, .secret_key, .region] | @tsv' "$manifest_path")
  export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_REGION
  target_flags=(--endpoints "http://$address")
  run_benchmark "$@"
)

[[ $(type -t "start_$store") == function ]] || { echo "STORE=$store must be shardwalk, minio or seaweedfs" >&2; exit 2; }
mkdir -p "$directory/reports"
: >"$log_path"
# SeaweedFS needs over 30 s for a graceful stop.
[[ $store == seaweedfs ]] && stop_signal=KILL || stop_signal=TERM
trap 'kill -s "$stop_signal" "${server_pids[@]}" 2>/dev/null; wait 2>/dev/null' EXIT
"start_$store"

exit_status=0
for step in "${steps[@]}"; do
  echo "$step"
  read -r -a step_words <<<"$step"
  report_path=$directory/reports/$(date +%s.%3N)-${step_words[0]}
  if [[ $step == clients || $step == heal ]]; then
    "run_$step" "$report_path" && continue
  elif [[ ${step_words[0]} == proxy ]]; then
    run_through_proxy "$report_path" "${step_words[@]:1}" && continue
  else
    run_benchmark "$report_path" "${step_words[@]}" && continue
  fi
  tail -n 1 "$report_path.log" | cut -c 1-200
  exit_status=1
done
exit "$exit_status"
