"""A grant of a bucket that was deleted and created again must get 400 on every node.

Node 1 serves one block, and node 0 then deletes all keys and the bucket, creates it again and writes another key.
--control sends a HeadObject to every node before the grant is used, which makes each read the new bucket record.
"""

import sys
import time
import traceback

from harness.block_api import END_OF_BUCKET, call_block_api, count_entries
from harness.installed_cluster import Cluster


def find_accepted_calls(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_service()
        keys = [f"old/{number:03}" for number in range(100)]
        cluster.put_objects(0, "data", keys)
        status, grant = call_block_api(cluster, 1, "data", "grant")
        assert status == 200, grant
        request = {"grant": grant, "start": "", "end": END_OF_BUCKET}
        status, block = call_block_api(cluster, 1, "data", "block", request)
        assert status == 200 and count_entries(block) == len(keys), block
        for key in keys:
            assert cluster.send_request(0, "DELETE", f"/data/{key}").status == 204
        assert cluster.send_request(0, "DELETE", "/data").status == 204
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", ["new"])
        if is_control:
            for index in cluster.nodes:
                assert cluster.send_request(index, "HEAD", "/data/new").status == 200
        time.sleep(10)
        accepted_calls = []
        for index in cluster.nodes:
            for operation in ("ranges", "block", "sum"):
                status, reply = call_block_api(cluster, index, "data", operation, request)
                assert status in (200, 400), reply
                detail = f", {count_entries(reply)} objects" if status == 200 and operation == "block" else ""
                print(f"node {index}, {operation}: {status}{detail}")
                if status == 200:
                    accepted_calls.append(f"{operation} on node {index}{detail}")
        return accepted_calls


try:
    accepted_calls = find_accepted_calls("--control" in sys.argv)
except Exception:
    traceback.print_exc()
    print("inconclusive")
    sys.exit(2)
print(f"BUG: the deleted bucket's grant got 200 after 10 s: {accepted_calls}" if accepted_calls else "every call got 400")
sys.exit(int(bool(accepted_calls)))
