"""DeleteObjects of the versions "null" is refused while other clients overwrite the keys, without any fault.

Versioning was enabled before the request, so no concurrent write can have the id "null". --control omits the writers.
"""

import base64
import collections
import concurrent.futures
import hashlib
import random
import re
import threading
import time

from harness.growth_cluster import Cluster
from harness.versioned_buckets import (
    IS_CONTROL,
    enable_versioning,
    exit_with_result,
    list_versions,
)

KEY_COUNT, BATCH_COUNT, WRITER_COUNT = 1000, 3, 8


def run_test():
    with (
        Cluster(4, 1, 4, 1) as cluster,
        concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor,
    ):
        cluster.start_service()
        batches = [
            [f"{batch}/{number:04}" for number in range(KEY_COUNT)]
            for batch in range(BATCH_COUNT)
        ]
        cluster.put_objects(0, sum(batches, []))
        enable_versioning(cluster)
        cluster.put_objects(0, sum(batches, []))
        outcomes = collections.Counter()
        for keys in batches:
            is_finished, deadline = threading.Event(), time.monotonic() + 60

            def overwrite_keys():
                while not is_finished.is_set() and time.monotonic() < deadline:
                    cluster.send_request(
                        1, "PUT", f"/data/{random.choice(keys)}", body=b"newer"
                    )

            writers = [
                executor.submit(overwrite_keys)
                for _ in range(0 if IS_CONTROL else WRITER_COUNT)
            ]
            body = (
                "<Delete>"
                + "".join(
                    f"<Object><Key>{key}</Key><VersionId>null</VersionId></Object>"
                    for key in keys
                )
                + "</Delete>"
            ).encode()
            start = time.monotonic()
            response = cluster.send_request(
                0,
                "POST",
                "/data",
                {"delete": ""},
                {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()},
                body,
            )
            is_finished.set()
            codes = collections.Counter(
                re.findall("<Code>(.*?)</Code>", response.body.decode())
            )
            print(
                f"status={response.status}, seconds={time.monotonic() - start:.2f}, error_codes={dict(codes)}"
            )
            outcomes += codes
            concurrent.futures.wait(writers)
        remaining_count = sum(
            version.id == "null" for version in list_versions(cluster)
        )
        return (
            int(remaining_count > 0),
            f'{remaining_count} of {KEY_COUNT * BATCH_COUNT} versions "null" remain; errors: {dict(outcomes)}',
        )


exit_with_result(run_test)
