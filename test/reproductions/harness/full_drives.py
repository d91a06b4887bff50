"""Helpers for clusters whose drives are full."""

import collections
import os
import uuid

BODY = os.urandom(2_000_000)


def put_objects(cluster, object_count):
    """Write object_count new keys, and return the count of each status."""
    return collections.Counter(cluster.send_request(0, "PUT", f"/data/{uuid.uuid4()}", body=BODY).status for _ in range(object_count))


def start_and_fill(cluster, object_count=None):
    """Start the nodes, and write object_count objects or, if that is None, until 20 consecutive PUTs fail."""
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready()
    cluster.create_bucket("data")
    if object_count is not None:
        assert put_objects(cluster, object_count)[200] == object_count
        return
    while (statuses := put_objects(cluster, 20))[200]:
        continue
    assert statuses[507] == 20, statuses
