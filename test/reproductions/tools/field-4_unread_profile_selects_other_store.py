"""If the parser skips the profile in the AWS config file, sync --destination-profile --delete acts on the store of AWS_ENDPOINT_URL.

Both stores accept one key. --control uses a plain config file.
"""

from harness.dev_cluster import Cluster, send_request
from harness.sync_stores import IS_CONTROL, MINIO_PORT, run_main, run_sync, start_minio, write_files


def check_profile(directory):
    with Cluster() as cluster, start_minio(directory, cluster.credentials) as minio_endpoint:
        plain = f"[profile site]\nendpoint_url = {minio_endpoint}\n"
        forms = {
            "a byte order mark": plain.encode("utf-8-sig"),
            "UTF-16": plain.encode("utf-16"),
            "a quoted profile name": plain.replace("site", '"site"').encode(),
            "indented settings after an empty value": plain.replace("endpoint_url", "  cli_pager =\n  endpoint_url").encode(),
        }
        (directory / "credentials").write_text("[site]\naws_access_key_id = {}\naws_secret_access_key = {}\n".format(*cluster.credentials))
        environment = {**cluster.get_environment(), "AWS_CONFIG_FILE": str(directory / "config"), "AWS_SHARED_CREDENTIALS_FILE": str(directory / "credentials")}
        for port in (cluster.port, MINIO_PORT):
            assert send_request(port, cluster.credentials, "PUT", "/results").status == 200
        source, problems = write_files(directory / "source", "a"), []
        for name, content in ({"plain text": plain.encode()} if IS_CONTROL else forms).items():
            assert cluster.send_request("PUT", "/results/primary-only", body=b"x").status == 200
            (directory / "config").write_bytes(content)
            result = run_sync(source, "s3://results", "--destination-profile=site", "--delete", environment=environment)
            assert not IS_CONTROL or result.returncode == 0
            if cluster.send_request("HEAD", "/results/primary-only").status == 404:
                problems.append(name)
        return bool(problems), f"an object of the other store was deleted with: {', '.join(problems)}" if problems else "the other store is unchanged"


run_main(check_profile)
