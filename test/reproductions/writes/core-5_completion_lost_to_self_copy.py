"""An upload that was never completed or aborted must not lose its parts.

A gateway is killed during completions. The old objects then get a metadata change, and the completions are repeated.
--control omits the metadata change. --delete deletes the old objects instead.
"""

import re
import signal
import sys
import threading
import time

from harness.installed_cluster import Cluster, map_parallel, run_scenario
from harness.tcp_relays import Network

GATEWAY_INDEX = 4
UPLOAD_COUNT = 60
# Staggered starts and a delay on the gateway's links put one kill into every phase of a completion.
START_INTERVAL_SECONDS = 0.025
LINK_DELAY_SECONDS = 0.04


def start_upload(cluster, path):
    """Store the old object and one part. Return the path, the query and the body of the completion."""
    assert cluster.send_request(GATEWAY_INDEX, "PUT", path, body=b"old").status == 200
    created = cluster.send_request(0, "POST", path, {"uploads": ""})
    query = {"uploadId": re.search(rb"<UploadId>(\w+)", created.body)[1]}
    etag = cluster.send_request(0, "PUT", path, {**query, "partNumber": 1}, body=b"new").headers["ETag"]
    part_element = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    return path, query, f"<CompleteMultipartUpload>{part_element}</CompleteMultipartUpload>".encode()


def check_repeated_completions(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, gateway_count=1) as cluster:
        network = Network(cluster)
        cluster.start_service()
        uploads = [start_upload(cluster, f"/data/key{index}") for index in range(UPLOAD_COUNT)]

        def send_first_completion(index):
            time.sleep(index * START_INTERVAL_SECONDS)
            path, query, document = uploads[index]
            cluster.send_request(GATEWAY_INDEX, "POST", path, query, body=document)

        network.set_delay([GATEWAY_INDEX], cluster.storage_nodes, LINK_DELAY_SECONDS)
        sender = threading.Thread(target=map_parallel, args=(send_first_completion, range(UPLOAD_COUNT), UPLOAD_COUNT))
        sender.start()
        time.sleep(UPLOAD_COUNT * START_INTERVAL_SECONDS)
        cluster.stop_nodes(GATEWAY_INDEX, signal_number=signal.SIGKILL)
        sender.join()
        time.sleep(1)

        def repeat_completion(upload):
            """Return whether the upload's content is lost, or None if its first completion took effect."""
            path, query, document = upload
            if cluster.send_request(0, "GET", path).body == b"new":
                return None
            if "--delete" in sys.argv:
                assert cluster.send_request(0, "DELETE", path).status == 204
            elif not is_control:
                headers = {"x-amz-copy-source": path, "x-amz-metadata-directive": "REPLACE"}
                assert cluster.send_request(0, "PUT", path, headers=headers).status == 200
            assert b"<PartNumber>1<" in cluster.send_request(0, "GET", path, query).body
            completion = cluster.send_request(0, "POST", path, query, body=document)
            assert completion.status in (200, 404), completion
            content = cluster.send_request(0, "GET", path)
            if content.body != b"new":
                print(f"{path}: completion={completion.status}, GET={content.status} {content.body[:3]}")
            return content.body != b"new"

        outcomes = map_parallel(repeat_completion, uploads, UPLOAD_COUNT)
        print(f"committed={outcomes.count(None)}, repeated={outcomes.count(False)}, lost={outcomes.count(True)}")
        assert 0 < outcomes.count(None) < UPLOAD_COUNT, "the kill did not fall between the first and the last commit"
        return any(outcomes)


run_scenario(check_repeated_completions)
