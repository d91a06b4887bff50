"""Nodes refuse the secret that "key rotate" has printed. --control waits for longer than the nodes cache a key."""

import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main
from harness.proxies import run_key_command


def main():
    with Cluster() as cluster:
        cluster.put_objects("data", ["key"])

        def get_statuses(key):
            return [cluster.send_request(endpoint, "GET", "/data/key", key=key).status for endpoint in cluster.endpoints]

        key = run_key_command(cluster, "add", "--read-only=data")
        assert set(get_statuses(key)) == {200}
        rotated_key = run_key_command(cluster, "rotate", key[0])
        time.sleep(6 if IS_CONTROL else 3)
        statuses = get_statuses(rotated_key)
        print("statuses with the new secret:", statuses)
        return set(statuses) != {200}


run_main(main)
