"""A manifest with a scope record of version 1, as e9d423d wrote it, is compared with a same-named bucket on another store.

Both buckets got an identical marker object within one second. diff must not list the live keys as deleted.
--control writes no marker.
"""

import json
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main


def main():
    with Cluster() as cluster, Cluster(base_port=9500) as other_cluster:
        cluster.put_objects("data", [f"key{index}" for index in range(100)])
        other_cluster.put_objects("data", ["other"])
        time.sleep(1 - time.time() % 1)
        if not IS_CONTROL:
            for store in (cluster, other_cluster):
                store.put_objects("data", ["_SUCCESS"])
        assert cluster.run_command("ls", "s3://data", "--output", "old.txt").returncode == 0
        scope_path = cluster.directory / ".old.txt.scope"
        record = json.loads(scope_path.read_text())
        record.pop("bucket_id", None)
        scope_path.write_text(json.dumps({**record, "version": 1}))
        result = other_cluster.run_command("diff", str(cluster.directory / "old.txt"), "s3://data", "--deleted", "-")
        print(f"exit status {result.returncode}: {result.stderr}")
        return result.returncode == 0 and "key0" in result.stdout


run_main(main)
