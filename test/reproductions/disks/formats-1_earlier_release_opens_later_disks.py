"""Release 0.3.0 (SHARDWALK_0_3_0_BIN) is started on upgraded disks. It must refuse them unchanged, or serve every object.

--full fills the drives before the upgrade. --control omits the start of the earlier release.
"""

import contextlib
import hashlib
import os
import sys
import time

from harness.mounted_cluster import BINARY, Cluster, run_scenario, wait_until


def hash_disk_files(cluster):
    paths = [path for index in cluster.nodes for path in cluster.get_disks(index)[0].rglob("*") if path.is_file()]
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in paths}


def list_wrong_reads(cluster, bodies):
    responses = {key: cluster.send_request(0, "GET", f"/data/{key}") for key in bodies}
    return [(key, response.status) for key, response in responses.items() if response[:2] != (200, bodies[key])]


def restart_with(cluster, binary):
    cluster.binary = binary
    cluster.start_nodes(*cluster.nodes)
    return wait_until(lambda: cluster.send_request(0, "GET", "/-/ready").status == 200, 20)


def check_downgrade(is_control):
    old_binary, is_full = os.environ["SHARDWALK_0_3_0_BIN"], "--full" in sys.argv
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, binary=old_binary, drive_size="200m") as cluster:
        assert restart_with(cluster, old_binary)
        cluster.create_bucket("data")
        bodies = {f"key{number}": os.urandom(size) for number, size in enumerate([100, 100_000, 1_000_000] * 2)}
        for key, body in bodies.items():
            assert cluster.send_request(0, "PUT", f"/data/{key}", body=body).status == 200
        cluster.stop_nodes(*cluster.nodes)
        filler_paths = [cluster.get_disks(index)[0] / "filler" for index in cluster.nodes if is_full]
        for path in filler_paths:
            with contextlib.suppress(OSError), path.open("wb", buffering=0) as filler:
                while True:
                    filler.write(bytes(1 << 20))
        if not restart_with(cluster, BINARY) or list_wrong_reads(cluster, bodies):
            print("the upgraded cluster does not serve the objects")
            return True
        for path in filler_paths:
            path.unlink()
        for key in list(bodies)[:3]:
            headers = {"x-amz-copy-source": f"/data/{key}", "x-amz-metadata-directive": "REPLACE", "x-amz-meta-state": "copied"}
            assert wait_until(
                lambda key=key, headers=headers: cluster.send_request(0, "PUT", f"/data/{key}", headers=headers).status == 200, 10
            )
        cluster.stop_nodes(*cluster.nodes)
        has_violation = False
        if not is_control:
            hashes = hash_disk_files(cluster)
            if restart_with(cluster, old_binary):
                time.sleep(5)
                has_violation = bool(wrong_reads := list_wrong_reads(cluster, bodies))
                print(f"the earlier release is ready: {wrong_reads=}", cluster.run_command("status")[1])
                cluster.stop_nodes(*cluster.nodes)
            else:
                cluster.stop_nodes(*cluster.nodes)
                is_unchanged, names_cause = (
                    hashes == hash_disk_files(cluster),
                    "has disk format version" in (cluster.directory / "0.log").read_text(),
                )
                print(f"the earlier release is not ready: {is_unchanged=} {names_cause=}")
                has_violation = not (is_unchanged and names_cause)
        assert restart_with(cluster, BINARY)
        print("after the second upgrade:", wrong_reads := list_wrong_reads(cluster, bodies))
        return has_violation or bool(wrong_reads)


run_scenario(check_downgrade)
