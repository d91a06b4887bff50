"""No node scans a set for lifecycle expiry while one disk is offline and the link between its first two nodes is down.

The other two nodes reach a quorum of disks, and serve clients. --control leaves the link up.
"""

import pathlib
import time

from harness.loaded_cluster import IS_CONTROL, Cluster, exit_with, run_main, wait_until

RULES = (
    b"<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Prefix>old/</Prefix></Filter>"
    b"<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>"
)


def count_due_objects(cluster: Cluster, node_index: int) -> int:
    response = cluster.send_request("GET", "/data", [("list-type", "2"), ("prefix", "old/")], node_index=node_index)
    assert response.status == 200, response
    return response.body.count(b"<Key>")


def set_partition(cluster: Cluster, node_index: int, peers: str) -> None:
    response = cluster.send_request("POST", "/-/admin/fault", [("partition", peers)], node_index=node_index)
    assert response.status in (200, 204), response


def main() -> None:
    with Cluster("--nodes=4 --disks-per-node=1 --set-size=4 --parity=1", "--maintenance-lifecycle-interval=1s") as cluster:
        cluster.start_service()
        assert cluster.send_request("PUT", "/data").status == 200
        assert all(cluster.send_request("PUT", f"/data/old/{number}", body=b"old").status == 200 for number in range(20))
        paths = [node["disks"][0]["path"] for node in cluster.nodes]
        first, second, third, fourth = (paths.index(disk["path"]) for disk in cluster.get_status()["sets"][0]["disks"])
        # The node runs, and cannot open its disk.
        cluster.stop_nodes(fourth)
        path = pathlib.Path(paths[fourth])
        path.rename(path.with_name("failed"))
        path.touch()
        cluster.start_nodes(fourth)
        time.sleep(5)
        if not IS_CONTROL:
            set_partition(cluster, first, str(second))
            set_partition(cluster, second, str(first))
        time.sleep(5)
        response = cluster.send_request("PUT", "/data", [("lifecycle", "")], node_index=third, body=RULES)
        assert response.status == 200, response
        is_expired = wait_until(lambda: count_due_objects(cluster, third) == 0, 40, 1)
        assert all(cluster.send_request("PUT", "/data/new", node_index=index, body=b"new").status == 200 for index in (third, fourth))
        if is_expired:
            exit_with(0, "HELD: the due objects have expired")
        exit_with(1, f"BUG: {count_due_objects(cluster, third)} of 20 due objects remain after 40 scan intervals, although the set serves")


run_main(main)
