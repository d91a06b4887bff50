"""After the documented move from MinIO, `--check --compare-headers` reports an object with UTF-8 metadata forever. --control uses ASCII."""

import time

from harness.dev_cluster import Cluster, send_request
from harness.other_stores import IS_CONTROL, MINIO_CREDENTIALS, create_client, create_environment, exit_with_verdict, run_shardwalk, start_minio


def check_move():
    value = "Mueller" if IS_CONTROL else "Müller"
    with Cluster() as cluster, start_minio(19500) as endpoint:
        environment = create_environment(old=(endpoint, MINIO_CREDENTIALS), new=(cluster.endpoint, cluster.credentials))
        client = create_client(cluster.endpoint, cluster.credentials)
        create_client(endpoint, MINIO_CREDENTIALS).create_bucket(Bucket="results")
        client.create_bucket(Bucket="results")
        client.put_bucket_versioning(Bucket="results", VersioningConfiguration={"Status": "Enabled"})
        headers = {"x-amz-meta-author": value.encode().decode("latin-1")}  # http.client sends these code points as the UTF-8 bytes of value.
        assert send_request(19500, MINIO_CREDENTIALS, "PUT", "/results/report", body=b"content", headers=headers).status == 200
        time.sleep(2)
        command = ["sync", "s3://results", "s3://results", "--source-profile", "old", "--destination-profile", "new"]
        for flags in (["--delete"], ["--compare-headers"], ["--compare-headers"]):
            assert run_shardwalk(environment, *command, *flags).returncode == 0
        check_status = run_shardwalk(environment, *command, "--check", "--compare-headers").returncode
        version_count = len(client.list_object_versions(Bucket="results")["Versions"])
        return check_status != 0 or version_count != 1, f"after 3 successful runs, --check --compare-headers exits with {check_status}, and the copy has {version_count} versions"


exit_with_verdict(check_move)
