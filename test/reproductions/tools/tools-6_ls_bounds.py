"""ls omits an object that is within a fractional time or size bound. --control uses whole seconds and bytes."""

import datetime
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main


def main():
    with Cluster() as cluster:
        cluster.put_objects("data", [])
        time.sleep(1.05 - time.time() % 1)
        start_time = datetime.datetime.now(datetime.UTC)
        assert cluster.send_request(cluster.endpoints[0], "PUT", "/data/key", body=bytes(4_100_000)).status == 200
        time_bound = start_time.isoformat(timespec="seconds" if IS_CONTROL else "microseconds")
        has_bug = False
        for flag in (f"--modified-since={time_bound}", "--max-size=4100000" if IS_CONTROL else "--max-size=4.1MB"):
            result = cluster.run_command("ls", "s3://data", flag)
            print(f"{flag}: exit {result.returncode}, {result.stdout!r}")
            has_bug |= result.returncode == 0 and not result.stdout
        return has_bug


run_main(main)
