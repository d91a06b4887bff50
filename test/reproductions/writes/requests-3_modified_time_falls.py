"""A completion replaces an object that a client has cached. A GET with If-Modified-Since must then return the new one.

The upload is 5 s old, and a PUT of its key races with its completion. Only a Last-Modified that falls by 2 s or more counts.
--restart has no race: the cached object is deleted and the cluster restarts before the completion.
--control sends the completion after the PUT, without a delete or a restart.
"""

import email.utils
import sys
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.multipart import start_upload

HAS_RESTART = "--restart" in sys.argv
PATHS = [f"/data/key{index}" for index in range(20 if HAS_RESTART else 300)]


def get_modified_seconds(response):
    return email.utils.parsedate_to_datetime(response.headers["Last-Modified"]).timestamp()


def main():
    with Cluster() as cluster:
        cluster.put_objects("data", [])
        uploads = dict(zip(PATHS, map_parallel(lambda path: start_upload(cluster, path, b"multipart"), PATHS), strict=True))
        cached = {}

        def put_and_cache(path):
            assert cluster.send_request(cluster.endpoints[1], "PUT", path, body=b"put").status == 200
            cached[path] = cluster.send_request(cluster.endpoints[1], "GET", path)

        def complete_upload(path):
            query, document = uploads[path]
            assert cluster.send_request(cluster.endpoints[0], "POST", path, query, body=document).status == 200

        def run_race(path, delay_seconds):
            map_parallel(lambda step: step(), [lambda: complete_upload(path), lambda: (time.sleep(delay_seconds), put_and_cache(path))])

        time.sleep(5)
        if IS_CONTROL or HAS_RESTART:
            map_parallel(put_and_cache, PATHS)
            if not IS_CONTROL:
                map_parallel(lambda path: cluster.send_request(cluster.endpoints[1], "DELETE", path), PATHS)
                cluster.dev_process.terminate()
                cluster.dev_process.wait()
                cluster.start_cluster()
            time.sleep(2)
            map_parallel(complete_upload, PATHS)
        else:
            for index, path in enumerate(PATHS):
                run_race(path, index % 5 / 2000)
        stale_count = 0
        for path, response in cached.items():
            current = cluster.send_request(cluster.endpoints[2], "GET", path)
            condition = {"if-modified-since": response.headers["Last-Modified"]}
            status = cluster.send_request(cluster.endpoints[2], "GET", path, headers=condition).status
            stale_count += (
                status == 304 and current.body != response.body and get_modified_seconds(current) <= get_modified_seconds(response) - 2
            )
        print(f"{stale_count} of {len(PATHS)} keys have new content, an older Last-Modified, and get 304")
        return stale_count > 0


run_main(main)
