"""The admin API answers 200 to unknown, invalid and repeated parameters.

--control sends an unknown parameter only to a route that checks it.
"""

import json

from harness.access_requests import require_status, run_reproduction
from harness.dev_cluster import Cluster, send_request
from harness.isolated_cluster import IS_CONTROL


def main():
    with Cluster() as cluster:

        def send_admin_request(path, *query):
            return cluster.send_request("POST", f"/-/admin/{path}", query)

        if IS_CONTROL:
            status = send_admin_request("keys", ("read-only", "results"), ("unknown", "1")).status
            return status != 400, f"an unknown parameter of POST keys got {status}"
        failures = []
        if (status := send_admin_request("status/link", ("lifetime", "1h"), ("unknown", "1")).status) != 400:
            failures.append(f"an unknown parameter of status/link got {status}")
        response = send_admin_request("keys", ("read-write", "results"), ("manage-versions", "True"))
        if response.status == 200 and not json.loads(response.body).get("manage_versions"):
            failures.append("manage-versions=True got 200 and was ignored")
        keys = [json.loads(require_status(send_admin_request("keys", ("read-only", "results"))).body) for _ in range(2)]
        if send_admin_request("keys/revoke", *(("id", key["access_key"]) for key in keys)).status == 200:
            remaining = require_status(cluster.send_request("GET", "/-/admin/keys")).body.decode()
            for key in keys:
                if key["access_key"] in remaining:
                    status = send_request(cluster.port, (key["access_key"], key["secret_key"]), "GET", "/").status
                    failures.append(f"keys/revoke with two ids got 200, and one of the keys still gets {status}")
        return bool(failures), "; ".join(failures) or "every such request was refused or applied"


run_reproduction(main)
