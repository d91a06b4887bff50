"""A conditional DELETE on a paused gateway adds its marker above versions that were written during the pause.

For each key of a versioned bucket:
1. A client sends DELETE with If-Match of v1 to a gateway, which is paused while it works on that.
2. Through other nodes: PUT v2, and DELETE, which adds the marker m. The If-Match can no longer hold.
3. The gateway resumes and answers.
4. A client removes m by its id. v2 must be current again.
--control lets the gateway answer before step 2.
"""

import hashlib
import http.client
import random
import signal
import time

from harness.growth_cluster import Cluster, map_parallel
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result, list_versions

GATEWAY_INDEX, KEY_COUNT, ROUND_COUNT = 4, 100, 20


def run_round(cluster, prefix):
    """Return the keys that lack v2 at the end, with the status of their first DELETE."""
    paths, gateway = [f"/data/{prefix}{number:03}" for number in range(KEY_COUNT)], cluster.processes[GATEWAY_INDEX]

    def send_request(method, path, query=None, body=b""):
        response = cluster.send_request(random.randrange(GATEWAY_INDEX), method, path, query, body=body)
        assert response.status in (200, 204) or method == "GET", response
        return response

    map_parallel(lambda path: send_request("PUT", path, body=b"v1"), paths)
    cluster.send_request(GATEWAY_INDEX, "HEAD", paths[0])
    connections = [http.client.HTTPConnection("127.0.0.1", cluster.ports[GATEWAY_INDEX], timeout=60) for _ in paths]
    requests = [cluster.sign_request(GATEWAY_INDEX, "DELETE", path, headers={"if-match": hashlib.md5(b"v1").hexdigest()}) for path in paths]
    for connection in connections:
        connection.connect()
    for connection, (target, headers) in zip(connections, requests):
        connection.request("DELETE", target, None, headers)
    if IS_CONTROL:
        statuses = [connection.getresponse().status for connection in connections]
    else:
        time.sleep(random.uniform(0, 0.03))
        gateway.send_signal(signal.SIGSTOP)
    map_parallel(lambda path: send_request("PUT", path, body=b"v2"), paths, KEY_COUNT)
    markers = map_parallel(lambda path: send_request("DELETE", path).headers["x-amz-version-id"], paths)
    if not IS_CONTROL:
        gateway.send_signal(signal.SIGCONT)
        statuses = [connection.getresponse().status for connection in connections]
    map_parallel(lambda pair: send_request("DELETE", pair[0], {"versionId": pair[1]}), list(zip(paths, markers)))
    responses = map_parallel(lambda path: send_request("GET", path), paths)
    assert all(response.status == 404 or response.body == b"v2" for response in responses)
    return [(path.removeprefix("/data/"), status) for path, status, response in zip(paths, statuses, responses) if response.status == 404]


def run_test():
    with Cluster(4, 1, 4, 1, gateway_count=1) as cluster:
        cluster.start_service()
        enable_versioning(cluster)
        for round_number in range(3 if IS_CONTROL else ROUND_COUNT):
            if hidden := run_round(cluster, f"round{round_number:02}/"):
                key, status = hidden[0]
                print(f"the paused DELETE of {key} got {status}; its history is:", *list_versions(cluster, prefix=key), sep="\n  ")
                return 1, f"BUG: in round {round_number}, {len(hidden)} of {KEY_COUNT} keys have a marker of DELETE If-Match v1 above the later v2"
        return 0, "the promise held: the removal of each marker made v2 current"


exit_with_result(run_test)
