"""A multipart copy of an object onto itself gets 503 if it meets a purge, without a fault and without another writer of its key.

--control: no purge runs.
"""

import collections
import itertools
import re
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main

WORKER_COUNT, KEYS_PER_WORKER, TIMEOUT_SECONDS = 16, 100, 120


def copy_onto_itself(cluster, endpoint, connection, path):
    """Copy path onto itself in one part, and return the first failed response or that of the completion."""
    response = cluster.send_request(endpoint, "POST", path, {"uploads": ""}, connection=connection)
    if response.status != 200:
        return response
    query = {"uploadId": re.search(rb"<UploadId>(\w+)", response.body)[1]}
    response = cluster.send_request(endpoint, "PUT", path, {**query, "partNumber": 1}, {"x-amz-copy-source": path}, connection=connection)
    if response.status != 200:
        return response
    etag = re.search(rb"<ETag>(.*?)</ETag>", response.body)[1]
    document = b"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>" % etag
    return cluster.send_request(endpoint, "POST", path, query, body=document, connection=connection)


def main():
    with Cluster(
        "--nodes=8", "--disks-per-node=1", "--set-size=8", "--parity=2", "--maintenance-purge-interval=" + ("1h" if IS_CONTROL else "2s")
    ) as cluster:
        cluster.put_objects("data", [f"{worker}/{index}" for worker in range(WORKER_COUNT) for index in range(KEYS_PER_WORKER)])
        deadline, outcomes, refusals = time.monotonic() + TIMEOUT_SECONDS, [], []

        def run_worker(worker):
            endpoint = cluster.endpoints[worker % len(cluster.endpoints)]
            connection = cluster.open_connection(endpoint)
            for index in itertools.cycle(range(KEYS_PER_WORKER)):
                if time.monotonic() > deadline or refusals:
                    return
                start = time.monotonic()
                response = copy_onto_itself(cluster, endpoint, connection, f"/data/{worker}/{index}")
                outcomes.append((response.status, response.body.partition(b"<Message>")[2].partition(b"<")[0]))
                if b"kept changing" in response.body:
                    refusals.append(f"{worker}/{index} refused {time.monotonic() - start:.2f} s after the start of its upload")

        map_parallel(run_worker, range(WORKER_COUNT))
        print(collections.Counter(outcomes), refusals)
        for log_path in cluster.data_directory.rglob("*.log"):
            for line in log_path.read_bytes().splitlines():
                if b"S3 request failed" in line:
                    print(line[line.index(b'"operation"') :].decode())
        return bool(refusals)


run_main(main)
