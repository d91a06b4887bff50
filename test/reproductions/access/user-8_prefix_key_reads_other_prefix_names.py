"""An access key for one prefix must not learn the names of other prefixes from the bucket's lifecycle rules.

--control has a rule only for the key's own prefix.
"""

import base64
import hashlib

from harness.dev_cluster import Cluster, send_request
from harness.user_commands import IS_CONTROL, add_access_key, run_reproduction, send_checked_request

OTHER_PREFIX = "acme-oncology/patient-0417/"


def reproduce():
    with Cluster() as cluster:
        send_checked_request(cluster, "PUT", "/results")
        rules = "".join(
            f"<Rule><Status>Enabled</Status><Filter><Prefix>{prefix}</Prefix></Filter><Expiration><Days>30</Days></Expiration></Rule>"
            for prefix in (["p001/"] if IS_CONTROL else ["p001/", OTHER_PREFIX])
        )
        body = f"<LifecycleConfiguration>{rules}</LifecycleConfiguration>".encode()
        response = cluster.send_request("PUT", "/results", [("lifecycle", "")], body, {"Content-MD5": base64.b64encode(hashlib.md5(body).digest()).decode()})
        if response.status != 200:
            raise RuntimeError(f"PutBucketLifecycleConfiguration got status {response.status}")
        credentials = add_access_key(cluster, "--read-only", "results/p001/")
        listing_status = send_request(cluster.port, credentials, "GET", "/results", [("list-type", "2"), ("delimiter", "/")]).status
        if listing_status != 403:
            raise RuntimeError(f"a listing of the whole bucket got status {listing_status}, expected 403")
        response = send_request(cluster.port, credentials, "GET", "/results", [("lifecycle", "")])
        is_disclosed = OTHER_PREFIX.encode() in response.body
        return is_disclosed, f"GetBucketLifecycleConfiguration got status {response.status} and {'names' if is_disclosed else 'does not name'} {OTHER_PREFIX}"


run_reproduction(reproduce)
