#!/usr/bin/env bash
# Usage: measure_markers.sh EXECUTABLE DELAY_LINKS DATA_DIRECTORY
# Times waves on a local cluster whose links are delayed and whose nodes pause, and prints one line for each.
# DELAY_LINKS is built from scripts/delay_links. A new DATA_DIRECTORY is loaded first. It needs root, iproute2 and jq.
set -euo pipefail
if [[ $$ != 1 ]]; then exec unshare --pid --fork --kill-child --mount-proc --net "$0" "$@"; fi
executable=$1 delay_links=$2 data_directory=$3
: "${NODES:=48}" "${DISKS:=1}" "${SET_SIZE:=16}" "${OBJECTS:=400000}" "${CLIENTS:=1}" "${LISTERS:=18}" "${WRITES:=200}" "${DURATION:=6s}"
: "${WAVES:=v2:proxied v1:proxied v1:direct}" "${DELAY_FLAGS:=}" "${PROFILE_COMMAND:=true}"
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT

ip link set lo up
rm -f "$data_directory/dev.json"
[[ -d $data_directory ]] && is_loaded=true || is_loaded=false
"$executable" dev --data-dir "$data_directory" --nodes "$NODES" --disks-per-node "$DISKS" --set-size "$SET_SIZE" >"$output_directory/dev.log" 2>&1 &
cluster_id=$!
until [[ -f $data_directory/dev.json ]]; do kill -0 $cluster_id && sleep 0.2; done
$is_loaded || "$executable" bench load --dev-dir "$data_directory" --tiny --objects "$OBJECTS" >"$output_directory/load.log" 2>&1

# Packets from and to the nodes' ports take a detour through the device. Those between a lister and its proxy do not.
ip tuntap add dev delay0 mode tun multi_queue
ip link set delay0 up mtu 60000 txqueuelen 10000
sysctl -q net.ipv4.conf.all.{route_localnet=1,accept_local=1,rp_filter=0} net.ipv4.conf.delay0.rp_filter=0
# shellcheck disable=SC2046,SC2086
"$delay_links" $DELAY_FLAGS $(jq '.nodes[].pid' "$data_directory/dev.json") &
delay_id=$!
ip route add 127.0.0.0/8 dev delay0 table 100 src 127.0.0.1
ip rule add pref 100 lookup local
for direction in sport dport; do ip rule add pref 10 iif lo ipproto tcp $direction 9000-9999 lookup 100; done
ip rule del pref 0
sysctl -q net.ipv4.route.flush=1

for wave in $WAVES; do
	client_ids=() run_name=$(date +%s%N)
	for ((index = 0; index < CLIENTS; index++)); do
		"$executable" bench wave --dev-dir "$data_directory" --api "${wave%:*}" --route "${wave#*:}" --listers "$LISTERS" --writes-per-second "$WRITES" \
			--duration "$DURATION" --client-count "$CLIENTS" --client-index $index --run "$run_name" --json \
			>"$output_directory/$index.json" 2>"$output_directory/$index.log" &
		client_ids+=($!)
	done
	bash -c "$PROFILE_COMMAND"
	for client_id in "${client_ids[@]}"; do wait "$client_id" || { tail "$output_directory"/[0-9]*.log && exit 1; }; done
	"$executable" bench merge --json "$output_directory"/*.json | jq -r --arg wave "$wave" '.results[0].summary | map_values(. * 100 | round / 100) |
		"\($wave) \(.requests_per_second) pages/s, p50 \(.p50_ms), p99 \(.p99_ms), write p99 \(.write_p99_ms), server CPU \(.server_cpu_ms_per_request), lister CPU \(.client_cpu_ms_per_request), " +
		"proxy CPU \(.proxy_cpu_ms_per_request) ms, walk pages \(.walk_pages), errors \(.errors), violations \(.violations)"'
done
ip rule add pref 0 lookup local
kill $delay_id
kill $cluster_id
wait $cluster_id
