#!/usr/bin/env bash
# Mirrors a bucket by copying and deleting only the keys that changed since the last complete run.
# shardwalk takes its endpoint and credentials from the AWS environment, and rclone from its own configuration.
set -euo pipefail
if [ $# != 4 ]; then
  echo "usage: $0 s3://BUCKET[/PREFIX] RCLONE_REMOTE:BUCKET DESTINATION STATE_DIRECTORY" >&2
  exit 2
fi
location=$1 source=$2 destination=$3 state_directory=$4

mkdir -p "$state_directory"
touch "$state_directory/previous.parquet" # An empty file has no keys, so the first run copies everything.
shardwalk ls "$location" --output "$state_directory/current.parquet"
# --times also finds an object that changed while the last run copied it, and then changed back.
shardwalk diff "$state_directory/previous.parquet" "$state_directory/current.parquet" --times \
  --added "$state_directory/copy.txt" --changed "$state_directory/copy.txt" --deleted "$state_directory/delete.txt"
rclone mkdir "$destination"
rclone delete "$destination" --files-from "$state_directory/delete.txt" --no-traverse
rclone copy "$source" "$destination" --files-from "$state_directory/copy.txt" --no-traverse --ignore-times
# A run that fails keeps the previous manifest, so the next run repeats its changes.
mv "$state_directory/current.parquet" "$state_directory/previous.parquet"
