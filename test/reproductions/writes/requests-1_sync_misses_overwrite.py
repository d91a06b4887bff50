"""An object is overwritten while "aws s3 sync" mirrors its bucket. Later syncs must bring the mirror up to date.

60,000 other keys are deleted before the overwrite completes. --restart restarts the nodes instead, and --control does neither.
"""

import subprocess
import sys
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.multipart import start_upload

OLD_BODY, NEW_BODY = b"old" * 400_000, b"new" * 400_000


def main():
    with Cluster() as cluster:
        endpoint = cluster.endpoints[0]

        def run_sync():
            subprocess.run(["aws", "s3", "sync", "--quiet", "s3://data", "s3://mirror"], env=cluster.get_environment(), check=True)

        def delete_batch(batch_index):
            objects = "".join(f"<Object><Key>other/{batch_index}/{index}</Key></Object>" for index in range(1000))
            assert (
                cluster.send_request(endpoint, "POST", "/data", {"delete": ""}, body=f"<Delete>{objects}</Delete>".encode()).status == 200
            )

        for bucket in ("data", "mirror"):
            cluster.put_objects(bucket, [])
        assert cluster.send_request(endpoint, "PUT", "/data/key", body=OLD_BODY).status == 200
        time.sleep(2)
        query, document = start_upload(cluster, "/data/key", NEW_BODY)
        time.sleep(2)
        run_sync()
        if "--restart" in sys.argv:
            cluster.dev_process.terminate()
            cluster.dev_process.wait()
            cluster.start_cluster()
        elif not IS_CONTROL:
            map_parallel(delete_batch, range(60), 4)
        time.sleep(2)
        assert cluster.send_request(endpoint, "POST", "/data/key", query, body=document).status == 200
        for _ in range(2):
            run_sync()
        source, mirror = (cluster.send_request(endpoint, "GET", f"/{bucket}/key") for bucket in ("data", "mirror"))
        print("source:", source.body[:3], source.headers["Last-Modified"], "mirror:", mirror.body[:3], mirror.headers["Last-Modified"])
        return source.body != mirror.body


run_main(main)
