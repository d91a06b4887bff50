"""A backup is copied from running nodes under writes. Its restore must be refused, or serve every object that it lists."""

import collections

from backups import (
    Cluster,
    back_up_running_nodes,
    restore_nodes,
    run_scenario,
    start_with_objects,
    wait_until,
)


def check_restore(_is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        start_with_objects(cluster)
        back_up_running_nodes(cluster)
        restore_nodes(cluster, cluster.nodes)
        if not wait_until(
            lambda: (
                cluster.send_request(0, "GET", "/data", {"list-type": "2"}).status
                == 200
            ),
            30,
        ):
            return False
        statuses = collections.Counter(
            cluster.send_request(0, "GET", f"/data/{key}").status
            for key in cluster.list_keys(0, "data")
        )
        print("statuses of GETs of the listed objects:", dict(statuses))
        return set(statuses) != {200}


run_scenario(check_restore)
