"""A read-only key in AWS_ACCESS_KEY and AWS_SECRET_KEY, which the tools honor with an endpoint, must not be replaced by the root key.

The control sets AWS_ENDPOINT_URL instead of SHARDWALK_CLUSTER.
"""

from harness.dev_cluster import Cluster
from harness.user_commands import IS_CONTROL, add_access_key, read_object, run_reproduction, run_shardwalk, send_checked_request


def reproduce() -> tuple[bool, str]:
    with Cluster() as cluster:
        send_checked_request(cluster, "PUT", "/results")
        access_key, secret_key = add_access_key(cluster, "--read-only", "results")
        source = cluster.directory / "source"
        source.mkdir()
        (source / "key").write_text("content")
        variables = {"AWS_ACCESS_KEY_ID": None, "AWS_SECRET_ACCESS_KEY": None, "AWS_ACCESS_KEY": access_key, "AWS_SECRET_KEY": secret_key}
        if not IS_CONTROL:
            variables |= {"AWS_ENDPOINT_URL": None, "SHARDWALK_CLUSTER": str(cluster.data_directory / "cluster.toml")}
        status = run_shardwalk(cluster, "sync", source, "s3://results", **variables).returncode
        is_written = read_object(cluster, "/results/key") is not None
        return is_written, f"sync with a read-only key exited with {status}; the object is written: {is_written}"


run_reproduction(reproduce)
