"""A shard file that is deleted or truncated during its upload must not pass for a whole one.

One node is stopped after the PUT has been acknowledged and all nodes are ready. --control damages no file.
"""

import os
import time

from harness.installed_cluster import Cluster, run_scenario

CONTENT = os.urandom(32 << 20)


def check_upload(damage_file, is_control):
    """Return whether the object is unreadable without node 1."""
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_service()
        time.sleep(5)

        def generate_body():
            yield CONTENT[: len(CONTENT) // 2]
            time.sleep(7)  # The disks close a file after 5 s without a write.
            paths = [path for path in cluster.get_disks(0)[0].glob("shardwalk-shards/*/*") if path.is_file()]
            assert paths, "disk 0 has no shard file"
            for path in [] if is_control else paths:
                damage_file(path)
            yield CONTENT[len(CONTENT) // 2 :]

        headers = {"content-length": str(len(CONTENT))}
        response = cluster.send_request(2, "PUT", "/data/key", headers=headers, body=generate_body())
        assert response.status == 200, response[:2]
        time.sleep(10)
        cluster.wait_until_ready()
        cluster.stop_nodes(1)
        response = cluster.send_request(2, "GET", "/data/key")
    print(f"GET without node 1: status={response.status}, size={len(response.body)}")
    return response.body != CONTENT


def check_uploads(is_control):
    results = [check_upload(damage, is_control) for damage in (os.remove, lambda path: os.truncate(path, 0))]
    return any(results)


run_scenario(check_uploads)
