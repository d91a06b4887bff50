#!/usr/bin/env bash
# Measures pages, writes and healing on four disks at 3+1, each with a record of every one of OBJECT_COUNT tiny objects.
# Usage: scripts/measure_density.sh DIRECTORY OBJECT_COUNT [STEP...]
#
# Compare 42000000 objects, which need about 26 GB, with 2100000. DIRECTORY must not be on tmpfs, and keeps the load for later calls.
# A generator writes the stopped disks directly, so this needs Go. GENERATOR_FLAGS go to it: -density.shards=4000000 saves
# 8 GB but excludes the step "heal", and -density.deleted=COUNT writes a run of tombstones.
# The steps and the environment are those of measure_targets.sh. SERVER_CGROUP applies to all but the load.
# BASE_PORT is the first of 12 ports (default 9000).
set -euo pipefail

object_count=${2:?usage: $0 DIRECTORY OBJECT_COUNT [STEP...]}
directory=$1/$object_count steps=("${@:3}")
if ((${#steps[@]} == 0)); then
  # With one page a second, "cpu" is that of 3,000 writes. The first such step also covers the scans that follow a start.
  writes="wave --listers 1 --min-pause 1s --max-pause 1s --duration 25s"
  steps=("$writes" "$writes" "wave --listers 1 --cold --writes-per-second 0" "wave --listers 1 --force-walk --writes-per-second 0 --duration 5s" heal)
fi

run_cluster() {
  RIG_NODES=4 DISKS_PER_NODE=1 "$(dirname "$0")/measure_targets.sh" "$directory" --set-size 4 --parity 1 --base-port "${BASE_PORT:-9000}" "$@"
}

if [[ ! -e $directory/is-loaded ]]; then
  # The generator takes the bucket's id from these few objects, which it then replaces.
  SERVER_CGROUP='' run_cluster -- "load --tiny --flat --seed 1 --objects $object_count --client-count $((object_count / 100 + 1))"
  # shellcheck disable=SC2086 # GENERATOR_FLAGS has several words.
  GOGC=800 go -C "$(dirname "$0")/.." test -count=1 -tags density -timeout 0 -run TestWriteDenseDisks ./internal/store/object \
    -density.directory "$(realpath "$directory/cluster")" -density.objects "$object_count" ${GENERATOR_FLAGS:-}
  touch "$directory/is-loaded"
fi
# Pages that are in the page cache already would not count towards the limit of SERVER_CGROUP.
find "$directory/cluster" -type f -size +64k -print0 | xargs --null --max-procs 8 -I {} dd of={} oflag=nocache conv=notrunc,fdatasync count=0 status=none
# After the generator, the first start compares all records of the disks, which takes minutes. A node of 8 disks has this cache for each.
READY_TIMEOUT=1800 run_cluster --storage-disk-cache-bytes 32MiB -- "${steps[@]}"
