"""diff --changed omits a key that got its first content again from an upload of over 30 s, which began in the same second (K4).

--control begins that upload after the first manifest.
"""

import time

from harness.growth_cluster import Cluster
from harness.versioned_buckets import IS_CONTROL, exit_with_result, upload_parts

# diff --changed lists every key that was modified in the 30 s before OLD began.
UPLOAD_SECONDS = 33
KEYS = ("deleted", "overwritten")


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()

        def complete_upload(key: str, upload: tuple[str, bytes]) -> None:
            assert cluster.send_request(0, "POST", f"/data/{key}", {"uploadId": upload[0]}, body=upload[1]).status == 200

        def run_tool(*arguments: str) -> str:
            status, output = cluster.run_command(*arguments, index=0)
            assert status == 0, output
            return str(output)

        slow_uploads = {}
        for key in KEYS:
            time.sleep(1 - time.time() % 1)
            first_upload, slow_uploads[key] = (upload_parts(cluster, 0, key, [b"correct"]) for _ in range(2))
            complete_upload(key, first_upload)
        time.sleep(UPLOAD_SECONDS)
        older, newer = str(cluster.directory / "old.parquet"), str(cluster.directory / "new.parquet")
        run_tool("ls", "s3://data", "--output", older)
        assert cluster.send_request(0, "DELETE", "/data/deleted").status == 204
        assert cluster.send_request(0, "PUT", "/data/overwritten", body=b"corrupt").status == 200
        for key in KEYS:
            complete_upload(key, upload_parts(cluster, 0, key, [b"correct"]) if IS_CONTROL else slow_uploads[key])
        run_tool("ls", "s3://data", "--output", newer)
        listed_keys = tuple(run_tool("diff", older, newer, "--changed=-").splitlines())
        return int(listed_keys != KEYS), f"expected the changed keys {KEYS}, actual {listed_keys}"


exit_with_result(run_test)
