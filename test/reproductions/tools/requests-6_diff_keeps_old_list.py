"""diff fails because the directory of --added is missing. The deletion list of an earlier run must not remain.

--control makes diff fail by a missing manifest instead.
"""

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main

RUN_COUNT = 20


def main():
    with Cluster() as cluster:
        cluster.put_objects("data", ["key"])
        assert cluster.run_command("ls", "s3://data", "--output", "old.txt").returncode == 0
        manifest, added_path = ("missing.txt", "added.txt") if IS_CONTROL else ("old.txt", "missing/added.txt")
        deleted_path, stale_count = cluster.directory / "deleted.txt", 0
        for _ in range(RUN_COUNT):
            deleted_path.write_text("key\n")
            assert cluster.run_command("diff", manifest, "s3://data", "--added", added_path, "--deleted", deleted_path.name).returncode != 0
            stale_count += deleted_path.exists()
        print(f"the earlier list remained after {stale_count} of {RUN_COUNT} failures")
        return stale_count > 0


run_main(main)
