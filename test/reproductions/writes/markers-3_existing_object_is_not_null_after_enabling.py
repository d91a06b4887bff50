"""An object from before the enabling of versioning has an id instead of "null", although all clocks are correct.

Several slow uploads of one key end shortly after each other. Versioning is enabled once all have their response.
--control uses one upload for each key.
"""

import http.client
import time

from harness.growth_cluster import Cluster, map_parallel
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result, list_versions

KEY_COUNT, UPLOAD_COUNT, BODY_SIZE = 8, 1 if IS_CONTROL else 10, 1 << 20


def upload_slowly(cluster, key):
    connections = []
    for _ in range(UPLOAD_COUNT):
        connection = http.client.HTTPConnection("127.0.0.1", cluster.ports[0], timeout=60)
        target, headers = cluster.sign_request(0, "PUT", f"/data/{key}")
        connection.request("PUT", target, None, {**headers, "content-length": str(BODY_SIZE)})
        connection.send(bytes(BODY_SIZE - 1))
        connections.append(connection)
    time.sleep(3)
    for connection in connections:
        connection.send(b"x")
        time.sleep(0.02)
    print(key, [connection.getresponse().status for connection in connections])


def run_test():
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        time.sleep(3)
        map_parallel(lambda number: upload_slowly(cluster, f"key{number}"), range(KEY_COUNT))
        print("end of the uploads:", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
        enable_versioning(cluster)
        versions = list_versions(cluster)
        assert len(versions) == KEY_COUNT, versions
        statuses = [cluster.send_request(0, "GET", f"/data/{version.key}", {"versionId": "null"}).status for version in versions]
        print([(version.id, version.modified) for version in versions], statuses)
        id_count = sum(version.id != "null" for version in versions)
        return int(id_count > 0), f'{id_count} of {KEY_COUNT} objects from before the enabling do not have the version "null"'


exit_with_result(run_test)
