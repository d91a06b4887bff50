"""The online backup has the current objects. A directory marker with a key under it must return with the restore.

The control's marker has no key under it."""

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked


def main():
    with Cluster() as cluster:
        for path in ("/results", "/restored", "/results/run-42/", "/results/other/reads.bam" if IS_CONTROL else "/results/run-42/reads.bam"):
            send_checked(cluster, "PUT", path)
        backup = cluster.directory / "backup"
        for arguments in (["s3://results", backup], ["s3://results", backup, "--check"], [backup, "s3://restored"]):
            assert run_tool(cluster, "sync", *arguments).returncode == 0
        comparison = run_tool(cluster, "sync", "s3://results", "s3://restored", "--check")
    if comparison.returncode != 0:
        return BUG, f"BUG: the backup, its check and the restore exit with 0, but the restored bucket has: {comparison.stdout.strip()!r}"
    return HELD, "held: the restored bucket equals the original"


run_main(main)
