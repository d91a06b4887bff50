"""Four nodes are added while a client writes 400 ascending keys a second, with a scrub limit of 1 MiB/s.

--control writes descending keys at the same rate.
"""

import threading
import time

from harness.mounted_cluster import Cluster, run_scenario


def run_move(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, server_flags=["--maintenance-scrub-bytes-per-second=1MiB"]) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", [f"run/{10**8 + number if is_control else number:09}" for number in range(5000)])
        cluster.append_nodes(4, disk_count=1)
        stop_event, put_rates = threading.Event(), []

        def write_keys():
            start_time, key_count = time.monotonic(), 0
            while not stop_event.wait(max(0, start_time + key_count / 400 - time.monotonic())):
                numbers = range(key_count, key_count := key_count + 40)
                cluster.put_objects(1, "data", [f"run/{10**8 - number if is_control else 5000 + number:09}" for number in numbers], 4)
            put_rates.append(key_count / (time.monotonic() - start_time))

        writer = threading.Thread(target=write_keys, daemon=True)
        writer.start()
        time.sleep(3)
        cluster.check_command("cluster", "add")
        start_time = time.monotonic()
        status, output = cluster.run_command("cluster", "wait", timeout_seconds=120)
        print(f"cluster wait: exit {status} after {time.monotonic() - start_time:.0f} s", output[-300:])
        print(cluster.run_command("status")[1])
        assert writer.is_alive()
        stop_event.set()
        writer.join()
        print(f"{put_rates[0]:.0f} PUTs a second")
        assert put_rates[0] > 300, "the writer must exceed the 256 objects a second that two sets verify"
        return status is None


run_scenario(run_move)
