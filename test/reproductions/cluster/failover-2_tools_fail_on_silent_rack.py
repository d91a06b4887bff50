"""One rack of consecutive hosts drops all packets. Every set keeps its quorum, so the tools must fail over.

The cluster has 4 racks of 7 nodes, and sets of 3+1 with one node of each rack. --endpoints lists the hosts rack by rack, as
'store{01..28}' does in docs/operator/racks.md. With --control the rack refuses connections instead.
"""

import re

from harness.failover_cluster import DROP_RULE, IS_CONTROL, REJECT_RULE, FailoverCluster, run_main
from harness.mounted_cluster import map_parallel

RACK_COUNT, RACK_SIZE, KEY_COUNT = 4, 7, 50
VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


def main():
    with FailoverCluster(node_count=RACK_COUNT * RACK_SIZE, disk_count=1, set_size=4, parity=1, drive_size="300m") as cluster:
        cluster.start_all_nodes()
        racks = [cluster.nodes[rack::RACK_COUNT] for rack in range(RACK_COUNT)]
        endpoints, live_node = cluster.join_endpoints([index for rack in racks for index in rack]), racks[1][0]
        cluster.create_bucket("results")
        assert cluster.send_request(0, "PUT", "/results", {"versioning": ""}, body=VERSIONING).status == 200
        keys = [f"key{index:03}" for index in range(KEY_COUNT)]
        cluster.put_objects(0, "results", keys)
        assert cluster.send_request(0, "DELETE", f"/results/{keys[0]}").status == 204
        marker_time = re.search(r"<DeleteMarker>.*?<LastModified>([^<]*)", cluster.send_request(0, "GET", "/results", {"versions": ""}).body.decode())[1]

        cluster.set_input_rules(racks[0], REJECT_RULE if IS_CONTROL else DROP_RULE)
        assert cluster.list_keys(live_node, "results") == keys[1:]
        cluster.put_objects(live_node, "results", keys[1:])
        commands = [
            ("ls", "s3://results"),
            ("ls", "s3://results", "--versions"),
            ("du",),
            ("splits", "s3://results", "--count=4"),
            ("undelete", "s3://results", "--since", marker_time),
        ]
        results = map_parallel(lambda command: cluster.run_tool(*command, endpoints=endpoints, timeout_seconds=130), commands)
        assert cluster.send_request(live_node, "GET", f"/results/{keys[1]}").status == 200
        failures = []
        for command, (status, seconds, _, errors) in zip(commands, results):
            print(f"{' '.join(command)}: exit status {status} after {seconds:.1f} s: {errors.strip()[-230:]}")
            # undelete also exits with 1 if versioning was enabled in the second of --since.
            if status != 0 and not (command[0] == "undelete" and "restored: 1," in errors):
                failures.append(" ".join(command[:3]))
    if failures:
        return 1, f"BUG: with 21 of 28 endpoints in service, these commands failed: {'; '.join(failures)}"
    return 0, "the promise held: every command failed over"


run_main(main)
