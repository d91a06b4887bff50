"""sync must reach two clusters with private authorities if AWS_CA_BUNDLE names the first and the side's profile names the second.

--control puts both certificates into AWS_CA_BUNDLE.
"""

import subprocess

from harness.dev_cluster import Cluster
from harness.user_commands import IS_CONTROL, get_environment, run_reproduction, run_shardwalk, write_profile


def create_bucket(cluster):
    environment = get_environment(cluster, AWS_ENDPOINT_URL=f"https://127.0.0.1:{cluster.port}", AWS_CA_BUNDLE=cluster.description["ca_certificate"])
    subprocess.run(["aws", "s3", "mb", "s3://results"], env=environment, check=True, timeout=60)


def reproduce():
    with Cluster("--tls") as primary, Cluster("--tls", base_port=19400) as secondary:
        for cluster in (primary, secondary):
            create_bucket(cluster)
        write_profile(
            primary, "second-site", endpoint_url=f"https://127.0.0.1:{secondary.port}", ca_bundle=secondary.description["ca_certificate"],
            aws_access_key_id=secondary.credentials[0], aws_secret_access_key=secondary.credentials[1],
        )
        bundle = primary.directory / "ca.crt"
        trusted_clusters = (primary, secondary) if IS_CONTROL else (primary,)
        bundle.write_text("".join(open(cluster.description["ca_certificate"]).read() for cluster in trusted_clusters))
        variables = {"AWS_ENDPOINT_URL": f"https://127.0.0.1:{primary.port}", "AWS_CA_BUNDLE": str(bundle)}
        run_shardwalk(primary, "ls", "s3://results", must_succeed=True, **variables)
        result = run_shardwalk(primary, "sync", "s3://results", "s3://results", "--destination-profile", "second-site", "--delete", **variables)
        if result.returncode != 0 and "certificate" not in result.stderr:
            raise RuntimeError(f"sync failed for another cause: {result.stderr}")
        return result.returncode != 0, f"the second-site command exited with {result.returncode}: {result.stderr.strip().splitlines()[-1]}"


run_reproduction(reproduce)
