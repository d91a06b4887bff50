"""Two concurrent PUTs give two versions of a key the same Last-Modified, and If-Range with that date matches the second.

The client that has the start of the first version gets 206 with the rest of the second.
--control: the second PUT ends only after the first was acknowledged.
"""

import random
import threading
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main

BODY_SIZE, KEY_COUNT, TIMEOUT_SECONDS = 1000, 3, 40


def start_put(cluster, endpoint, path, body):
    """Send all of a PUT but its last byte."""
    target, headers = cluster.sign_request(endpoint, "PUT", path)
    connection = cluster.open_connection(endpoint)
    connection.request("PUT", target, body[:-1], {**headers, "content-length": str(len(body))})
    return connection


def sleep_until(unix_seconds):
    time.sleep(max(0, unix_seconds - time.time()))


def run_round(cluster, path, start_seconds):
    """Return None if no GET has returned the first version, and otherwise whether If-Range has matched the second."""
    first_endpoint, second_endpoint, read_endpoint = random.sample(cluster.endpoints, 3)
    sleep_until(start_seconds + 0.1)
    assert cluster.send_request(first_endpoint, "PUT", path, body=b"0" * BODY_SIZE).status == 200
    sleep_until(start_seconds + 0.8)
    first_put = start_put(cluster, first_endpoint, path, b"1" * BODY_SIZE)
    sleep_until(start_seconds + 1.1)
    second_put = start_put(cluster, second_endpoint, path, b"2" * BODY_SIZE)
    dates, has_ended = [], threading.Event()

    def poll_object():
        connection = cluster.open_connection(read_endpoint)
        while not has_ended.is_set():
            response = cluster.send_request(read_endpoint, "GET", path, headers={"range": "bytes=0-9"}, connection=connection)
            if response.body == b"1" * 10:
                dates.append(response.headers["Last-Modified"])
        connection.close()

    readers = [threading.Thread(target=poll_object) for _ in range(2)]
    for reader in readers:
        reader.start()
    time.sleep(0.02)
    first_put.send(b"1")
    statuses = [first_put.getresponse().status] if IS_CONTROL else []
    time.sleep(random.uniform(0, 0.004))
    second_put.send(b"2")
    statuses += [connection.getresponse().status for connection in [first_put, second_put][len(statuses) :]]
    has_ended.set()
    for reader in readers:
        reader.join()
    first_put.close()
    second_put.close()
    if not dates or statuses != [200, 200]:
        return None
    response = cluster.send_request(read_endpoint, "GET", path, headers={"range": "bytes=10-19", "if-range": dates[0]})
    is_spliced = response.status == 206 and response.body != b"1" * 10
    if is_spliced:
        print(f"{path}: bytes 0-9 were {b'1' * 10} with Last-Modified {dates[0]}; If-Range with that date got 206 {response.body}")
    return is_spliced


def main():
    with Cluster() as cluster:
        cluster.put_objects("data", [])
        outcomes, deadline = [], time.monotonic() + TIMEOUT_SECONDS
        while outcomes.count(True) < 2 and time.monotonic() < deadline:
            start_seconds = int(time.time()) + 1
            paths = [f"/data/{len(outcomes) + index}" for index in range(KEY_COUNT)]
            outcomes += map_parallel(lambda index: run_round(cluster, paths[index], start_seconds + index * 0.06), range(KEY_COUNT))  # noqa: B023
        print(f"rounds={len(outcomes)} held={outcomes.count(False)} spliced={outcomes.count(True)}")
        assert outcomes.count(None) < len(outcomes), "no GET has returned the first version"
        return True in outcomes


run_main(main)
