"""diff reports live keys as deleted without --allow-other-location. --control uses the two guarded counterparts."""

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main


def main():
    with Cluster() as cluster:
        cluster.put_objects("results", ["2027/a.bam", "2027/b.bam"])
        cluster.put_objects("other", ["unrelated"])
        for bucket in ("results", "other"):
            assert cluster.run_command("ls", f"s3://{bucket}", "--output", bucket).returncode == 0
        (cluster.directory / ".results.scope").unlink()
        locations = ["s3://results/2027/", "s3://results"]
        if IS_CONTROL:
            locations.reverse()
        else:
            (cluster.directory / ".other.scope").unlink()
        has_bug = False
        for arguments in (locations, ["results", "other", "--assume-complete"]):
            result = cluster.run_command("diff", *arguments, "--deleted=-")
            print(f"{arguments}: exit {result.returncode}, deleted {result.stdout.split()}, {result.stderr.strip()}")
            has_bug |= result.returncode == 0 and bool(result.stdout)
        return has_bug


run_main(main)
