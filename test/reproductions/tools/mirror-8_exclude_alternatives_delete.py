"""A pattern that matches a directory covers everything in it, and an excluded name is never deleted.

The trigger is the pattern {logs/,tmp/}. The control has its alternatives as two flags."""

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked


def main():
    with Cluster() as cluster:
        send_checked(cluster, "PUT", "/results")
        send_checked(cluster, "PUT", "/results/logs/job.log", body=b"only copy")
        source = cluster.directory / "source"
        source.mkdir()
        (source / "reads.bam").write_bytes(b"reads")
        patterns = ["--exclude=logs/", "--exclude=tmp/"] if IS_CONTROL else ["--exclude={logs/,tmp/}"]
        result = run_tool(cluster, "sync", source, "s3://results", "--delete", *patterns)
        status = cluster.send_request("HEAD", "/results/logs/job.log").status
    if status == 404:
        return BUG, f"BUG: the excluded key logs/job.log was deleted, with exit {result.returncode}"
    assert status == 200
    return HELD, "held: the excluded key remains"


run_main(main)
