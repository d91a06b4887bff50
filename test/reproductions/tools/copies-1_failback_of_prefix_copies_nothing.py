"""The second-site procedure for the prefix s3://results/2027 must preserve the writes that the second site acknowledged.

diff prints "2027/KEY" and sync expects "KEY". --control writes the location with a final slash.
"""

from harness.dev_cluster import Cluster
from harness.user_commands import IS_CONTROL, read_object, run_reproduction, run_shardwalk, send_checked_request, write_profile

LOCATION = "s3://results/2027/" if IS_CONTROL else "s3://results/2027"


def reproduce() -> tuple[bool, str]:
    with Cluster() as primary, Cluster(base_port=19400) as secondary:
        access_key, secret_key = secondary.credentials
        write_profile(primary, "second-site", endpoint_url=secondary.endpoint, aws_access_key_id=access_key, aws_secret_access_key=secret_key)
        for cluster in (primary, secondary):
            send_checked_request(cluster, "PUT", "/results")
        for index in range(20):
            send_checked_request(primary, "PUT", f"/results/2027/old/{index}", body=b"replicated")
        replication = ("sync", LOCATION, LOCATION, "--destination-profile", "second-site", "--delete")
        run_shardwalk(primary, *replication, must_succeed=True)
        run_shardwalk(primary, "ls", LOCATION, "--profile", "second-site", "--output", "failover.parquet", must_succeed=True)

        expected = {f"/results/2027/new/{index}.bam": f"written during the failover {index}".encode() for index in range(50)}
        expected["/results/2027/old/0"] = b"overwritten during the failover"
        for path, content in expected.items():
            send_checked_request(secondary, "PUT", path, body=content)

        changes = run_shardwalk(primary, "diff", "failover.parquet", LOCATION, "--profile", "second-site", "--times", must_succeed=True)
        (primary.directory / "changes.txt").write_text(changes.stdout)
        failback = run_shardwalk(
            primary, "sync", LOCATION, LOCATION, "--source-profile", "second-site", "--keys-from", "changes.txt", "--delete", "--compare-headers"
        )
        if failback.returncode != 0:
            return False, "step 4 failed, so the operator does not run step 5"
        run_shardwalk(primary, *replication, must_succeed=True)
        lost_count = sum(content not in (read_object(primary, path), read_object(secondary, path)) for path, content in expected.items())
        return lost_count > 0, f"every command exited with 0; {lost_count} of {len(expected)} acknowledged writes exist on neither site"


run_reproduction(reproduce)
