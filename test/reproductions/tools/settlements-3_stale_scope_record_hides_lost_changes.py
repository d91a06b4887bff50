"""diff omits a deletion with neither an error nor a warning if a stale scope record of OLD's name matches its keys.

The first night lists to previous.txt. Each later night runs "ls --output=current.txt", diff, and "mv current.txt previous.txt".
--control removes the first night's scope record, and diff then refuses OLD.
"""

import concurrent.futures
import json
import random
import time

from harness.growth_cluster import Cluster
from harness.versioned_buckets import IS_CONTROL, exit_with_result

MAX_PASS_COUNT, KEY = 300, "created"


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1) as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
        cluster.start_service()
        cluster.put_objects(0, [f"existing-{index}" for index in range(100)])

        def write_manifest(name: str) -> None:
            assert cluster.run_command("ls", "s3://data", f"--output={name}", index=0)[0] == 0

        write_manifest("previous.txt")
        if IS_CONTROL:
            (cluster.directory / ".previous.txt.scope").unlink()
        start_time = time.monotonic()
        write_manifest("current.txt")
        pass_seconds = time.monotonic() - start_time
        # The second night is repeated until the key is created behind the pass.
        for _ in range(MAX_PASS_COUNT):
            listing = executor.submit(write_manifest, "current.txt")
            time.sleep(random.random() * pass_seconds)
            assert cluster.send_request(1, "PUT", f"/data/{KEY}").status == 200
            listing.result()
            changes = json.loads((cluster.directory / ".current.txt.scope").read_text()).get("changes", [])
            if any("etag" in change for change in changes) and KEY not in (cluster.directory / "current.txt").read_text():
                break
            assert cluster.send_request(1, "DELETE", f"/data/{KEY}").status == 204
        else:
            raise AssertionError(f"none of {MAX_PASS_COUNT} passes had a created key")
        assert cluster.run_command("diff", "previous.txt", "current.txt", "--added=-", index=0) == (0, KEY)
        (cluster.directory / "current.txt").rename(cluster.directory / "previous.txt")
        assert cluster.send_request(0, "DELETE", f"/data/{KEY}").status == 204
        write_manifest("current.txt")
        print((cluster.directory / ".current.txt.scope").read_text())
        status, output = cluster.run_command("diff", "previous.txt", "current.txt", "--deleted=-", index=0)
        is_correct = output == KEY if status == 0 else "changed during its pass" in output
        return int(not is_correct), f"expected the deleted key {KEY} or a refusal, actual {status=} {output=}"


exit_with_result(run_test)
