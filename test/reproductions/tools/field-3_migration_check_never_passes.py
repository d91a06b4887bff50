"""After a successful sync from MinIO, --check --compare-headers reports an object with non-ASCII metadata as different.

--control uses an ASCII value.
"""

from harness.dev_cluster import Cluster, send_request
from harness.sync_stores import IS_CONTROL, MINIO_PORT, run_main, run_sync, start_minio


def check_migration(directory):
    with Cluster() as cluster, start_minio(directory, cluster.credentials) as minio_endpoint:
        for port in (cluster.port, MINIO_PORT):
            assert send_request(port, cluster.credentials, "PUT", "/results").status == 200
        value = "cafe" if IS_CONTROL else "caf\u00e9".encode().decode("latin-1")  # http.client sends headers as ISO 8859-1.
        assert send_request(MINIO_PORT, cluster.credentials, "PUT", "/results/a", body=b"x", headers={"x-amz-meta-label": value}).status == 200
        arguments, environment = ("s3://results", "s3://results", "--source-endpoints", minio_endpoint), cluster.get_environment()
        assert run_sync(*arguments, "--delete", environment=environment).returncode == 0
        assert run_sync(*arguments, "--delete", "--compare-headers", environment=environment).returncode == 0
        result = run_sync(*arguments, "--check", "--compare-headers", environment=environment)
        assert result.returncode == 0 or "different" in result.stdout, result.stderr
        return result.returncode != 0, f"--check --compare-headers exited with {result.returncode} after two successful syncs"


run_main(check_migration)
