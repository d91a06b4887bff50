"""A slow, small, direct PUT gets an earlier time than the object that it replaces, if its set writes 60,000 other keys meanwhile.

--control: no other keys are written.
"""

import contextlib
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main

PATH, BATCH_COUNT = "/data/key", 60


def main():
    with Cluster("--nodes=4", "--disks-per-node=1", "--set-size=4", "--parity=1") as cluster:
        endpoint = cluster.endpoints[0]
        cluster.put_objects("data", [])
        target, headers = cluster.sign_request(endpoint, "PUT", PATH, headers={"content-length": str(BATCH_COUNT * 1000 + 1)})
        with contextlib.closing(cluster.open_connection(endpoint)) as connection:
            connection.request("PUT", target, b"s", headers)
            time.sleep(3)
            assert cluster.send_request(endpoint, "PUT", PATH, body=b"fast").status == 200
            cached_date = cluster.send_request(endpoint, "GET", PATH).headers["Last-Modified"]
            time.sleep(2)
            for batch_index in range(BATCH_COUNT):
                if not IS_CONTROL:
                    objects = "".join(f"<Object><Key>{batch_index}/{index}</Key></Object>" for index in range(1000))
                    assert cluster.send_request(endpoint, "POST", "/data", {"delete": ""}, body=f"<Delete>{objects}</Delete>").status == 200
                connection.send(b"s" * 1000)
            assert connection.getresponse().status == 200
        current = cluster.send_request(endpoint, "GET", PATH)
        assert current.body.startswith(b"sss")
        status = cluster.send_request(endpoint, "GET", PATH, headers={"if-modified-since": cached_date}).status
        print(f"replaced object: {cached_date}; current object: {current.headers['Last-Modified']}; If-Modified-Since: {status}")
        return status != 200


run_main(main)
