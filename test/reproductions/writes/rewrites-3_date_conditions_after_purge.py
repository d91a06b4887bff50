"""A purge during an upload makes the date conditions of a key's only version give wrong answers. Nothing is ever deleted.

--control: no purge runs.
"""

import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main
from harness.multipart import start_upload

PATH = "/data/written-once"


def main():
    with Cluster("--maintenance-purge-interval=" + ("1h" if IS_CONTROL else "2s")) as cluster:
        endpoint = cluster.endpoints[0]
        cluster.put_objects("data", [])
        query, document = start_upload(cluster, PATH, b"abc")
        time.sleep(20 - time.time() % 1)
        assert cluster.send_request(endpoint, "POST", PATH, query, body=document).status == 200
        headers = cluster.send_request(endpoint, "HEAD", PATH).headers
        time.sleep(3)
        has_bug = False
        for method, path, conditions, expected_status in (
            ("GET", PATH, {"range": "bytes=1-", "if-range": headers["Last-Modified"]}, 206),
            ("GET", PATH, {"if-unmodified-since": headers["Date"]}, 200),
            ("GET", PATH, {"if-modified-since": headers["Date"]}, 304),
            ("PUT", "/data/copy", {"x-amz-copy-source": PATH, "x-amz-copy-source-if-unmodified-since": headers["Date"]}, 200),
        ):
            status = cluster.send_request(endpoint, method, path, headers=conditions).status
            print(method, conditions, f"{status=} {expected_status=}")
            has_bug |= status != expected_status
        return has_bug


run_main(main)
