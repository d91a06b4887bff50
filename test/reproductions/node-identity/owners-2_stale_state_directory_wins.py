"""The hosts changed under an earlier release, which left the state directories of the first names. After the upgrade, a key is revoked.

The backup is then restored onto the same machines with its own cluster file. The key must stay revoked.
--control deletes the unused state directories before the restore.
SHARDWALK_0_3_0_BIN is the earlier release.
--empty needs no earlier release: the restore uses new hosts, whose state directories exist and are empty, as after a drill.
"""

import os
import shutil
import sys
import time

from harness.mounted_cluster import BINARY, Cluster, run_scenario
from harness.state_directories import (
    add_key,
    confirm_restore,
    copy_disks,
    install_cluster_file,
    print_state,
    revoke_and_stop,
    start_service,
    start_until_healthy,
)


def check_revocation(is_control):
    is_empty = "--empty" in sys.argv
    binary = BINARY if is_empty else os.environ["SHARDWALK_0_3_0_BIN"]
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, binary=binary) as cluster:
        start_service(cluster)
        key, text = add_key(cluster), (cluster.directory / "cluster.toml").read_text()
        cluster.stop_nodes(*cluster.nodes)
        copy_disks(cluster, "disk1", "backup")
        if not is_empty:
            install_cluster_file(cluster, text, 11)
            start_until_healthy(cluster)
            cluster.stop_nodes(*cluster.nodes)
        cluster.binary = BINARY
        start_until_healthy(cluster)
        revoke_and_stop(cluster, key)

        install_cluster_file(cluster, text, 11 if is_empty else 1)
        for index in cluster.nodes:
            path = cluster.get_path(index, "state") / cluster.get_name(index)
            if is_empty:
                path.mkdir()
            if is_control:
                shutil.rmtree(path)
        print_state(cluster, "before the restore:")
        copy_disks(cluster, "backup", "disk1")
        confirm_restore(cluster)
        time.sleep(6)
        statuses = [cluster.send_request(0, method, "/data/key", key=key).status for method in ("GET", "DELETE")]
        print("GET and DELETE with the revoked key:", statuses)
        print("log lines on the state:", [line for line in (cluster.directory / "0.log").read_text().splitlines() if "state dir" in line])
        assert statuses in ([200, 204], [403, 403])
        return statuses != [403, 403]


run_scenario(check_revocation)
