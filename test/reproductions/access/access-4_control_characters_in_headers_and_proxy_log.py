"""A response-* parameter puts raw control bytes into a response header, which the proxy takes for a failure of every node.

The proxy's log line for that failure has the object key's terminal controls unescaped. --control uses printable text.
"""

import re

from harness.access_requests import require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.proxies import PROXY_ENDPOINT, start_proxy

OBJECT_KEY = "report" if IS_CONTROL else "report\u009b2J\u202e"
FILE_NAME = "report" if IS_CONTROL else "report\x1b[2J\x00"


def main():
    with Cluster() as cluster:
        start_proxy(cluster)
        cluster.put_objects("results", [OBJECT_KEY])
        path, query = f"/results/{OBJECT_KEY}", {"response-content-disposition": f"attachment; filename={FILE_NAME}"}
        require_status(cluster.send_request(PROXY_ENDPOINT, "GET", path))
        direct = cluster.send_request(cluster.endpoints[0], "GET", path, query)
        proxied = cluster.send_request(PROXY_ENDPOINT, "GET", path, query)
        assert direct.status in (200, 400), direct
        failures = []
        if re.search("[\x00-\x08\x0a-\x1f\x7f]", disposition := direct.headers.get("content-disposition", "")):
            failures.append(f"a node sent the header value {disposition!a}")
        if proxied.status != direct.status:
            failures.append(f"the proxy answered {proxied.status}, and a node {direct.status}")
        if re.search("[\u009b\u202e]", (cluster.directory / "proxy.log").read_text(encoding="utf-8")):
            failures.append("the proxy's log has raw U+009B or U+202E")
        return bool(failures), "; ".join(failures) or "the headers and the log have no control character"


run_reproduction(main)
