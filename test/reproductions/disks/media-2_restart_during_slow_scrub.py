#!/usr/bin/env python3
"""Every shard file of one disk gets one flipped bit. Clients read the start of every object, and that node is then restarted with SIGTERM.

Once the cluster is healthy, another drive is replaced. Each corrupt shard that a read has found must be rebuilt by then.
The damaged drive has 8 ms for each flush, like an HDD, and its scrub takes over 10 minutes. --control leaves the restart out.
"""

import re
import time
import urllib.request

from harness.growth_cluster import exit_with_result, map_parallel, print_log
from harness.volumes import IS_CONTROL, FaultyImage, describe_disk, open_cluster

KEYS, REPEAT_COUNT = [f"key{number:04}" for number in range(1200)], 75_000


class SlowFlushImage(FaultyImage):
    flush_seconds = 0

    def flush_image(self):
        time.sleep(self.flush_seconds)


def count_found_shards(cluster):
    port = re.findall(r"metrics_port = (\d+)", cluster.cluster_file.read_text())[3]
    text = urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics").read().decode()
    return int(float(re.search(r"^shardwalk_object_damaged_shards_total\S* (\S+)$", text, re.MULTILINE)[1]))


def run_test():
    with open_cluster(4, 1, 4, 1, server_flags=["--maintenance-scrub-bytes-per-second=256KiB"]) as (cluster, create_volume):
        volume = create_volume(cluster.get_drive_path(0, 0), image_class=SlowFlushImage)
        cluster.start_service()
        cluster.put_objects(3, KEYS, REPEAT_COUNT)
        time.sleep(2)
        for path in cluster.list_shard_files(0, 0):
            with path.open("r+b") as file:
                first_byte = file.read(1)[0]
                file.seek(0)
                file.write(bytes([first_byte ^ 1]))
        volume.faulty_image.flush_seconds = 0.008
        assert set(
            map_parallel(lambda key: cluster.send_request(3, "GET", f"/data/{key}", headers={"range": "bytes=0-99"}).status, KEYS, 4)
        ) == {206}
        found_count = count_found_shards(cluster)
        print_log(
            f"{found_count=}, status --safe-to-stop node0 exits with",
            cluster.run_command("status", "--safe-to-stop", "node0")[0],
            describe_disk(cluster, 3, volume.path),
        )
        if not IS_CONTROL:
            cluster.kill_nodes(0, signal_number=15)
            cluster.start_nodes(0)
        time.sleep(20)
        assert cluster.wait_until_ready() and cluster.run_command("status", "--check")[0] == 0
        print_log("status --check exits with 0:", describe_disk(cluster, 3, volume.path))
        cluster.kill_nodes(1, signal_number=15)
        cluster.empty_drive(1, 0)
        cluster.start_nodes(1)
        cluster.wait_until_ready(None, 20)
        statuses = map_parallel(lambda key: cluster.send_request(3, "GET", f"/data/{key}").status, KEYS)
        lost_count = len(KEYS) - statuses.count(200)
        print_log(
            f"after node1 got a new drive: {lost_count=}, of which reads had found at least {max(lost_count + found_count - len(KEYS), 0)}"
        )
        # Shards that no read has found are the known limit L12.
        return int(lost_count > max(len(KEYS) - found_count, 0))


exit_with_result(run_test)
