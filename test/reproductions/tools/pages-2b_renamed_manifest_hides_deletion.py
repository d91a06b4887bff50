"""After `mv current.txt previous.txt`, diff exits with 0 and omits the deletion of a key that was created during that pass (K3).

--control also moves the scope record.
"""

import concurrent.futures
import itertools
import json
import threading

from harness.growth_cluster import Cluster
from harness.versioned_buckets import IS_CONTROL, exit_with_result

MAX_PASS_COUNT = 50


def create_keys(cluster: Cluster, stop_event: threading.Event) -> None:
    for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
        cluster.send_request(1, "PUT", f"/data/created-{index:06}")


def find_unlisted_key(cluster: Cluster) -> str:
    """Write current.txt until its scope record has a key that its rows lack, and return that key."""
    for _ in range(MAX_PASS_COUNT):
        assert cluster.run_command("ls", "s3://data", "--output=current.txt", index=0)[0] == 0
        rows = (cluster.directory / "current.txt").read_text()
        for change in json.loads((cluster.directory / ".current.txt.scope").read_text()).get("changes", []):
            if "etag" in change and change["key"] not in rows:
                return str(change["key"])
    raise AssertionError(f"none of {MAX_PASS_COUNT} passes had a created key")


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1) as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
        cluster.start_service()
        cluster.put_objects(0, [f"existing-{index}" for index in range(100)])
        stop_event = threading.Event()
        writer = executor.submit(create_keys, cluster, stop_event)
        try:
            key = find_unlisted_key(cluster)
        finally:
            stop_event.set()
        writer.result()
        (cluster.directory / "current.txt").rename(cluster.directory / "previous.txt")
        if IS_CONTROL:
            (cluster.directory / ".current.txt.scope").rename(cluster.directory / ".previous.txt.scope")
        assert cluster.send_request(0, "DELETE", f"/data/{key}").status == 204
        results = [cluster.run_command("diff", "previous.txt", "s3://data", "--deleted=-", index=0)]
        assert cluster.run_command("ls", "s3://data", "--output=current.txt", index=0)[0] == 0
        results.append(cluster.run_command("diff", "previous.txt", "current.txt", "--deleted=-", index=0))
        # A refusal that names the cause is correct too.
        is_correct = all(output == key if status == 0 else "changed during its pass" in output for status, output in results)
        return int(not is_correct), f"expected the deleted key {key}, actual {results}"


exit_with_result(run_test)
