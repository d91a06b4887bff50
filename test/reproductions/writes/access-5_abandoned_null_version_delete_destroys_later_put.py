"""An abandoned DELETE ?versionId=null of an unversioned bucket destroys a later PUT, if versioning is enabled before it runs.

One node and the proxy are paused, as when their machine is. --control sends the DELETE without versionId.
"""

import collections
import os
import signal
import threading
import time

from harness.access_requests import VERSIONING_DOCUMENT, require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel
from harness.proxies import PROXY_ENDPOINT, start_proxy

KEYS = [f"object-{index}" for index in range(100)]


def main():
    with Cluster() as cluster:
        proxy = start_proxy(cluster)
        healthy_node = cluster.endpoints[1]
        cluster.put_objects("results", KEYS)

        def delete_object(key):
            query = {} if IS_CONTROL else {"versionId": "null"}
            return cluster.send_request(PROXY_ENDPOINT, "DELETE", f"/results/{key}", query, timeout_seconds=3).status

        cluster_node_pid = cluster.info["nodes"][0]["pid"]
        os.kill(cluster_node_pid, signal.SIGSTOP)
        threading.Timer(1, proxy.send_signal, [signal.SIGSTOP]).start()
        try:
            statuses = map_parallel(delete_object, KEYS, len(KEYS))
            abandoned_keys = [key for key, status in zip(KEYS, statuses) if status == 0]
            print("statuses of the deletes, where 0 is a timeout:", dict(collections.Counter(statuses)))
            assert abandoned_keys, "no delete was sent to the paused node"
            for key in abandoned_keys:
                require_status(cluster.send_request(healthy_node, "PUT", f"/results/{key}", body=b"later"))
            require_status(cluster.send_request(healthy_node, "PUT", "/results", {"versioning": ""}, body=VERSIONING_DOCUMENT))
            for key in abandoned_keys:
                assert cluster.send_request(healthy_node, "GET", f"/results/{key}").body == b"later"
        finally:
            os.kill(cluster_node_pid, signal.SIGCONT)
            time.sleep(3)
            proxy.send_signal(signal.SIGCONT)
        time.sleep(3)
        responses = [cluster.send_request(healthy_node, "GET", f"/results/{key}") for key in abandoned_keys]
        assert all(response.status in (200, 404) for response in responses), responses
        lost_count = sum(response.body != b"later" for response in responses)
        history = require_status(cluster.send_request(healthy_node, "GET", "/results", {"versions": ""})).body
        summary = f"{lost_count} of {len(abandoned_keys)} acknowledged later PUTs are gone; the bucket has {history.count(b'<Version>')} versions"
        return lost_count > 0, summary


run_reproduction(main)
