"""Two removals of delete markers leave a key with neither a marker nor a current object.

Each key has an object and two markers. A client removes the newer marker through a gateway, which is paused during that.
The older marker is removed through another node, with 204. The gateway resumes, and is killed soon afterwards.
Each key must then have its marker, or else its object. --control removes the older marker only after the gateway is dead.
--close replaces the kill: the clients close their connections directly after the gateway has resumed.
"""

import http.client
import random
import signal
import sys
import time

from harness.growth_cluster import Cluster, map_parallel
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result, list_versions

GATEWAY_INDEX, KEY_COUNT, ROUND_COUNT = 4, 150, 25


def run_round(cluster, prefix):
    """Return the keys whose only version is an object that GET does not return."""
    paths, gateway = [f"/data/{prefix}{number:03}" for number in range(KEY_COUNT)], cluster.processes[GATEWAY_INDEX]

    def write_key(method, path, query=None, body=b""):
        response = cluster.send_request(random.randrange(GATEWAY_INDEX), method, path, query, body=body)
        assert response.status in (200, 204), response
        return response.headers["x-amz-version-id"]

    def remove_older_markers():
        map_parallel(lambda path: write_key("DELETE", path, {"versionId": older_markers[path]}), paths, KEY_COUNT)

    map_parallel(lambda path: write_key("PUT", path, body=b"v1"), paths)
    older_markers, newer_markers = (dict(zip(paths, map_parallel(lambda path: write_key("DELETE", path), paths))) for _ in range(2))
    cluster.send_request(GATEWAY_INDEX, "HEAD", paths[0])
    connections = [http.client.HTTPConnection("127.0.0.1", cluster.ports[GATEWAY_INDEX], timeout=60) for _ in paths]
    requests = [cluster.sign_request(GATEWAY_INDEX, "DELETE", path, {"versionId": newer_markers[path]}) for path in paths]
    for connection in connections:
        connection.connect()
    for connection, (target, headers) in zip(connections, requests):
        connection.request("DELETE", target, None, headers)
    time.sleep(random.uniform(0, 0.03))
    gateway.send_signal(signal.SIGSTOP)
    time.sleep(2) if IS_CONTROL else remove_older_markers()
    gateway.send_signal(signal.SIGCONT)
    time.sleep(random.uniform(0.002, 0.02))
    if "--close" not in sys.argv:
        cluster.kill_nodes(GATEWAY_INDEX)
        cluster.start_nodes(GATEWAY_INDEX)
    for connection in connections:
        connection.close()
    assert cluster.wait_until_ready()
    if IS_CONTROL:
        remove_older_markers()
    time.sleep(1)
    versions = list_versions(cluster, prefix=prefix)
    keys = {version.key for version in versions} - {version.key for version in versions if version.is_marker}
    return [key for key in sorted(keys) if cluster.send_request(0, "GET", f"/data/{key}").status == 404]


def run_test():
    with Cluster(4, 1, 4, 1, gateway_count=1) as cluster:
        cluster.start_service()
        enable_versioning(cluster)
        start_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 1))
        time.sleep(1)
        for round_number in range(8 if IS_CONTROL else ROUND_COUNT):
            if keys := run_round(cluster, f"round{round_number:02}/"):
                time.sleep(5)
                print("history:", list_versions(cluster, prefix=keys[0]))
                print("undelete:", cluster.run_command("undelete", f"s3://data/{keys[0]}", "--since", start_time, index=0))
                if cluster.send_request(0, "GET", f"/data/{keys[0]}").status == 404:
                    return 1, f"BUG: in round {round_number}, {len(keys)} of {KEY_COUNT} keys have an object and no marker, but GET gives 404"
        return 0, "the promise held: each key has its marker or its object"


exit_with_result(run_test)
