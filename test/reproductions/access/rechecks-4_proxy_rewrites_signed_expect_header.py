"""A proxy replaces a signed "Expect: 100-Continue" by its lowercase form, so the node refuses the upload.

The key is valid, but the proxy was not given it. --control signs the lowercase form.
"""

from harness.access_requests import require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.proxies import PROXY_ENDPOINT, run_key_command, start_proxy

BODY = bytes(100_000)
HEADERS = {"expect": "100-continue" if IS_CONTROL else "100-Continue"}


def main() -> tuple[bool, str]:
    with Cluster() as cluster:
        start_proxy(cluster)
        cluster.put_objects("results", ["object"])
        key = run_key_command(cluster, "add", "--read-write", "results")
        require_status(cluster.send_request(cluster.endpoints[0], "PUT", "/results/direct", headers=HEADERS, body=BODY, key=key))
        response = cluster.send_request(PROXY_ENDPOINT, "PUT", "/results/proxied", headers=HEADERS, body=BODY, key=key)
        return response.status != 200, f"the proxied upload got {response.status} {response.body[39:100]!r}"


run_reproduction(main)
