"""A node whose clock is 25 s ahead writes a key once. Overwrites through a correct node, 2 s apart, must each be seen as modified.

--control leaves the clock alone.
"""

import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main


def main():
    with Cluster() as cluster:
        fast_endpoint, endpoint = cluster.endpoints[:2]
        if not IS_CONTROL:
            assert cluster.send_request(fast_endpoint, "POST", "/-/admin/fault", {"clock-offset": "25s"}).status == 200
        cluster.put_objects("data", ["key"])
        times = []
        for index in range(5):
            time.sleep(2)
            assert cluster.send_request(endpoint, "PUT", "/data/key", body=b"version %d" % index).status == 200
            times.append(cluster.send_request(endpoint, "GET", "/data/key").headers["Last-Modified"])
        status = cluster.send_request(endpoint, "GET", "/data/key", headers={"if-modified-since": times[0]}).status
        print(f"{times=}; GET with If-Modified-Since of the first: {status}")
        return status == 304


run_main(main)
