"""A proxy with 16 endpoints is cut off from all nodes. With --control its connections are refused instead."""

import time

from harness.failover_cluster import IS_CONTROL, FailoverCluster, run_main
from harness.mounted_cluster import map_parallel

# The user guide promises 2 s, and the design about 6 s for a node that does not respond.
MAX_ERROR_SECONDS = 7


def main():
    with FailoverCluster(node_count=16, disk_count=1, set_size=4, parity=1, drive_size="300m") as cluster:
        cluster.start_all_nodes()
        cluster.create_bucket("results")
        cluster.start_proxy()
        cluster.put_objects("proxy", "results", ["key"], 1)
        if IS_CONTROL:
            cluster.set_input_rules(cluster.nodes, f"ip saddr {cluster.get_name('proxy')} meta l4proto tcp reject with tcp reset")
        else:
            cluster.set_input_rule("proxy", f"ip saddr {{ {cluster.join_names(cluster.nodes)} }} drop")
        time.sleep(2.5)

        def time_request(request):
            start_time = time.monotonic()
            status = cluster.send_request("proxy", *request, timeout_seconds=90).status
            return f"{request[0]} {request[1]}", status, round(time.monotonic() - start_time, 1)

        outcomes = map_parallel(time_request, [("GET", "/results"), ("GET", "/results/key"), ("PUT", "/results/other")])
    if any(status != 503 or seconds > MAX_ERROR_SECONDS for _, status, seconds in outcomes):
        return 1, f"BUG: (request, status, seconds) = {outcomes}"
    return 0, f"the promise held: {outcomes}"


run_main(main)
