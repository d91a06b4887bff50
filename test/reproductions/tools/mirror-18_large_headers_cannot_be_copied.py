"""A copy between buckets keeps the headers. The object's are within the store's limits, and its metadata is not ASCII.

The control has as many bytes of ASCII."""

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked


def main():
    with Cluster() as cluster:
        for bucket in ("results", "copy"):
            send_checked(cluster, "PUT", f"/{bucket}")
        value = "e" * 2000 if IS_CONTROL else ("\u00e9" * 1000).encode().decode("latin-1")
        send_checked(cluster, "PUT", "/results/report", body=b"report", headers={"content-disposition": "x" * 5800, "x-amz-meta-title": value})
        # With another endpoint, the copy passes through the client, as it does to a second site.
        result = run_tool(cluster, "sync", "s3://results", "s3://copy", "--destination-endpoints", f"http://127.0.0.1:{cluster.port + 1}")
        is_copied = cluster.send_request("HEAD", "/copy/report").status == 200
    if not is_copied:
        return BUG, f"BUG: {result.stderr.splitlines()[0]}"
    return HELD, "held: the object was copied"


run_main(main)
