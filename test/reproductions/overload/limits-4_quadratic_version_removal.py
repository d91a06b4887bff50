"""Each removal of a key's newest version scans the tombstones of all versions that were removed since the last purge.

One node is down, so no purge runs. --control measures the removals of a key without earlier ones.
"""

import base64
import hashlib

from harness.loaded_cluster import IS_CONTROL, Cluster, exit_with, map_parallel, run_main

REMOVED_COUNT, MEASURED_COUNT, MAX_COST_RATIO = 30_000, 200, 3


def send_document(cluster, method, query, body):
    headers = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
    response = cluster.send_request(method, "/history", [(query, "")], body=body, headers=headers)
    if response.status != 200 or b"<Error>" in response.body:
        raise RuntimeError(f"{method} ?{query} returned {response.status}: {response.body[:200]}")


def write_versions(cluster, key, count):
    """Return the version ids, newest first."""
    responses = map_parallel(lambda _: cluster.send_request("PUT", f"/history/{key}", body=b"x"), range(count), 4)
    return sorted((response.headers["x-amz-version-id"] for response in responses), reverse=True)


def measure_removals(cluster, key, version_ids):
    """Remove the first MEASURED_COUNT versions, and return the nodes' CPU milliseconds for each."""
    start_seconds = sum(cluster.read_cpu_seconds())
    for version_id in version_ids[:MEASURED_COUNT]:
        if cluster.send_request("DELETE", f"/history/{key}", [("versionId", version_id)]).status != 204:
            raise RuntimeError(f"the removal of {version_id} failed")
    elapsed_seconds = sum(cluster.read_cpu_seconds()) - start_seconds
    if cluster.send_request("HEAD", f"/history/{key}").headers["x-amz-version-id"] != version_ids[MEASURED_COUNT]:
        exit_with(1, "FAIL: the wrong version is current after the removals")
    return 1000 * elapsed_seconds / MEASURED_COUNT


def main():
    with Cluster("--nodes=4 --disks-per-node=1") as cluster:
        cluster.start_service()
        cluster.send_request("PUT", "/history")
        send_document(cluster, "PUT", "versioning", b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
        cluster.stop_nodes(3)
        reference_cost = measure_removals(cluster, "short", write_versions(cluster, "short", MEASURED_COUNT + 1))
        version_ids = write_versions(cluster, "long", REMOVED_COUNT + MEASURED_COUNT + 1)
        removed_count = 0 if IS_CONTROL else REMOVED_COUNT
        for start in range(0, removed_count, 1000):
            objects = "".join(f"<Object><Key>long</Key><VersionId>{value}</VersionId></Object>" for value in version_ids[start : start + 1000])
            send_document(cluster, "POST", "delete", f"<Delete><Quiet>true</Quiet>{objects}</Delete>".encode())
        cost = measure_removals(cluster, "long", version_ids[removed_count:])
        summary = f"a removal took {cost:.1f} ms of CPU time after {removed_count} others, and {reference_cost:.1f} ms on a short history"
        exit_with(*((1, f"FAIL: {summary}") if cost > MAX_COST_RATIO * reference_cost else (0, f"OK: {summary}")))


run_main(main)
