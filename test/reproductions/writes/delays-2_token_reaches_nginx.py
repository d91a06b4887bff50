"""Without TLS, a node sends the token of a relayed probe to an nginx that passes on Connection, and a remote client's overwrite through a proxy fails.

nginx is the example with 'proxy_set_header Connection $http_connection' and without X-Forwarded-For. Eight clients overwrite one key.
--control: the example's own Connection line.
"""

import collections
import os
import pathlib
import re

from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, map_parallel, run_main, wait_until
from harness.load_balancers import NGINX_MAIN_FILE

BALANCER_ADDRESS, PROXY_ADDRESS = "127.0.0.1:8082", "127.0.0.2:8900"


def start_nginx(cluster):
    text = pathlib.Path(os.environ["SHARDWALK_SOURCE"], "packaging/examples/nginx.conf").read_text()
    text = text.replace("*:443 ssl", BALANCER_ADDRESS).replace("https://", "http://")
    text = re.sub(r"\n *(ssl_certificate|proxy_ssl|proxy_set_header X-Forwarded-For).*", "", text)
    text = re.sub(r"store0(\d):9000", lambda match: cluster.endpoints[int(match[1]) - 1].partition("://")[2], text)
    if not IS_CONTROL:
        text = text.replace('proxy_set_header Connection "";', "proxy_set_header Connection $http_connection;", 1)
    (cluster.directory / "nginx.conf").write_text(text)
    (cluster.directory / "main.conf").write_text("user root; " + NGINX_MAIN_FILE)
    cluster.start_process(f"nginx -e stderr -p {cluster.directory} -c main.conf".split(), "balancer")
    wait_until(lambda: cluster.send_request(f"http://{BALANCER_ADDRESS}", "GET", "/").status == 200, 20)


def main():
    with Cluster() as cluster:
        cluster.put_objects("results", [])
        start_nginx(cluster)
        endpoint = f"http://{PROXY_ADDRESS}"
        cluster.start_process(
            [BINARY, "proxy", "--endpoints", f"http://{BALANCER_ADDRESS}", "--listen", PROXY_ADDRESS],
            "proxy",
            env=cluster.get_environment(),
        )
        wait_until(lambda: cluster.send_request(endpoint, "GET", "/").status == 200, 20)
        responses = map_parallel(
            lambda _: cluster.send_request(endpoint, "PUT", "/results/status", body=bytes(100), timeout_seconds=10), range(400), 8
        )
        print(
            collections.Counter(response.status for response in responses),
            next((response.body[:400] for response in responses if response.status != 200), ""),
        )
        return any(response.status != 200 for response in responses)


run_main(main)
