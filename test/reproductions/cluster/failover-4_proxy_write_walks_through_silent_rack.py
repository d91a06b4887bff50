"""Four adjacent endpoints, one node of each 3+1 set, drop all packets. A small PUT through a proxy must move to a live node.

Several proxies with idle connections each send PUTs one after another. With --control the nodes refuse connections instead.
"""

import collections
import time

from harness import dev_cluster
from harness.failover_cluster import DROP_RULE, IS_CONTROL, REJECT_RULE, FailoverCluster, run_main
from harness.mounted_cluster import map_parallel, wait_until

NODE_COUNT, RACK_COUNT, PROXY_PORTS, PUT_COUNT = 16, 4, range(8900, 8908), 40


def main():
    with FailoverCluster(node_count=NODE_COUNT, disk_count=1, set_size=4, parity=1, drive_size="300m") as cluster:
        cluster.start_all_nodes()
        cluster.create_bucket("results")
        racks = [cluster.nodes[rack::RACK_COUNT] for rack in range(RACK_COUNT)]
        endpoints = cluster.join_endpoints([index for rack in racks for index in rack])

        def put_object(port, index):
            start_time = time.monotonic()
            try:
                response = dev_cluster.send_request(port, cluster.root_key, "PUT", f"/results/{port}-{index}", body=b"x")
            except ConnectionRefusedError:
                return 0, 0, b""
            return response.status, round(time.monotonic() - start_time), response.body[-230:-80]

        for port in PROXY_PORTS:
            command = ["proxy", "--endpoints", endpoints, f"--listen=127.0.0.1:{port}"]
            # start_process would give each proxy a namespace of its own.
            super(FailoverCluster.__base__, cluster).start_process(f"proxy{port}", command, cluster.get_environment())
            assert wait_until(lambda: put_object(port, 0)[0] == 200, 20)  # noqa: B023
        warm_up = map_parallel(lambda index: put_object(PROXY_PORTS[index % len(PROXY_PORTS)], index)[0], range(1600), 32)
        assert set(warm_up) == {200}, collections.Counter(warm_up)

        cluster.set_input_rules(racks[0], REJECT_RULE if IS_CONTROL else DROP_RULE)
        time.sleep(1)
        cluster.put_objects(racks[1][0], "results", [f"direct{index}" for index in range(50)])
        outcomes = map_parallel(lambda port: [put_object(port, index) for index in range(PUT_COUNT)], PROXY_PORTS, len(PROXY_PORTS))
    counts = collections.Counter(outcome for proxy_outcomes in outcomes for outcome in proxy_outcomes)
    print("(status, seconds, body): count", dict(counts))
    if failure_count := sum(count for (status, _, _), count in counts.items() if status != 200):
        return 1, f"BUG: {failure_count} PUTs of 1 byte failed, although their nodes had failed before they were sent"
    return 0, "the promise held: every PUT moved to a live node"


run_main(main)
