"""A symbolic link in the source is skipped with a warning. Here it names a directory whose files match --include.

The control has no --include."""

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked


def main():
    with Cluster() as cluster:
        send_checked(cluster, "PUT", "/results")
        source, other_volume = cluster.directory / "runs", cluster.directory / "volume-2"
        for directory in (source / "run-41", other_volume / "run-42"):
            directory.mkdir(parents=True)
            (directory / "reads.bam").write_bytes(b"reads")
        (source / "run-42").symlink_to(other_volume / "run-42")
        arguments = ["sync", source, "s3://results", *([] if IS_CONTROL else ["--include", "*.bam"])]
        results = [run_tool(cluster, *arguments), run_tool(cluster, *arguments, "--check")]
        is_copied = cluster.send_request("HEAD", "/results/run-42/reads.bam").status == 200
    if not is_copied and results[0].returncode == 0 and "run-42" not in results[0].stderr:
        return BUG, f"BUG: run-42/reads.bam was skipped without a warning; --check exits with {results[1].returncode}"
    return HELD, "held: the run names the skipped link"


run_main(main)
