"""Behind the nginx example, a slow small PUT gets an earlier time than the object that it replaces, if the nodes restart meanwhile.

--control: no restart.
"""

import contextlib
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

PATH = "/data/key"


def main():
    with Cluster("--tls") as cluster:
        start_load_balancer(cluster, "nginx.conf")
        cluster.put_objects("data", [])
        target, headers = cluster.sign_request(ENDPOINT, "PUT", PATH, headers={"content-length": "4"})
        with contextlib.closing(cluster.open_connection(ENDPOINT)) as connection:
            connection.request("PUT", target, b"sl", headers)
            time.sleep(3)
            assert cluster.send_request(ENDPOINT, "PUT", PATH, body=b"fast").status == 200
            cached_date = cluster.send_request(ENDPOINT, "GET", PATH).headers["Last-Modified"]
            if not IS_CONTROL:
                cluster.dev_process.terminate()
                cluster.dev_process.wait()
                (cluster.data_directory / "dev.json").unlink(missing_ok=True)
                cluster.start_cluster()
            time.sleep(3)
            connection.send(b"ow")
            assert connection.getresponse().status == 200
        current = cluster.send_request(cluster.endpoints[0], "GET", PATH)
        assert current.body == b"slow"
        status = cluster.send_request(cluster.endpoints[0], "GET", PATH, headers={"if-modified-since": cached_date}).status
        print(f"replaced object: {cached_date}; current object: {current.headers['Last-Modified']}; If-Modified-Since: {status}")
        return status != 200


run_main(main)
