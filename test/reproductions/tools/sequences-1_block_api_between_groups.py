"""Two groups cannot reach each other. A gateway that reaches both must serve `ls`, as it serves plain pages.

--control leaves out the partition.
"""

import subprocess
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario

GATEWAY_INDEX = 8
GROUPS = (range(4), range(4, 8))
TIMEOUT_SECONDS = 120


def check_listing_tools(is_control):
    with Cluster(node_count=8, disk_count=1, set_size=4, parity=1, gateway_count=1, server_flags=["--allow-fault-injection"]) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        keys = [f"key{index:05}" for index in range(12000)]
        cluster.put_objects(GATEWAY_INDEX, "data", keys)
        cluster.start_proxy()
        for indexes, dropped_indexes in [] if is_control else [GROUPS, GROUPS[::-1]]:
            for index in indexes:
                query = {"partition": ",".join(map(str, dropped_indexes))}
                assert cluster.send_request(index, "POST", "/-/admin/fault", query).status == 200
        time.sleep(4)
        start = time.monotonic()
        assert cluster.list_keys(GATEWAY_INDEX, "data") == keys
        print(f"plain pass on the gateway: {time.monotonic() - start:.1f} s")

        def run_tool(name):
            environment = dict(
                zip(("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"), cluster.root_key, strict=True), AWS_EC2_METADATA_DISABLED="true"
            )
            command = [cluster.binary, name, "s3://data", "--endpoints", f"http://{cluster.get_name(GATEWAY_INDEX)}:{cluster.port}"]
            result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
            assert result.returncode == 0, result.stderr

        def check_route(name):
            start, failure = time.monotonic(), None
            try:
                if name == "proxy":
                    assert cluster.list_keys("proxy", "data") == keys
                else:
                    run_tool(name)
            except (AssertionError, subprocess.TimeoutExpired) as error:
                failure = str(error)[-300:]
            print(f"{name}: {time.monotonic() - start:.1f} s, {failure=}")
            return failure is not None

        return any(map_parallel(check_route, ["ls", "du", "proxy"]))


run_scenario(check_listing_tools)
