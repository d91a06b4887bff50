"""diff --changed omits a key that had other content between two manifests, if that version was removed by its id.

--control restores the first content with a PUT instead.
"""

import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main

VERSIONING_DOCUMENT = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
# diff --changed lists every key that was modified in the 30 s before OLD began.
OBJECT_AGE_SECONDS = 33
OBJECT_PATH = "/results/calls.vcf"


def run_tool(cluster: Cluster, *arguments: str) -> str:
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return str(result.stdout)


def main() -> bool:
    with Cluster() as cluster:
        endpoint = cluster.endpoints[0]
        cluster.put_objects("results", [])
        assert cluster.send_request(endpoint, "PUT", "/results", {"versioning": ""}, body=VERSIONING_DOCUMENT).status == 200
        run_tool(cluster, "ls", "s3://results", "--output=0.parquet")
        assert cluster.send_request(endpoint, "PUT", OBJECT_PATH, body=b"correct").status == 200
        time.sleep(OBJECT_AGE_SECONDS)
        run_tool(cluster, "ls", "s3://results", "--output=1.parquet")
        assert run_tool(cluster, "diff", "0.parquet", "1.parquet", "--added=-", "--changed=-") == "calls.vcf\n"

        overwrite = cluster.send_request(endpoint, "PUT", OBJECT_PATH, body=b"corrupt")
        # This GET is the copy job that processes the list of the first diff.
        copied_content = cluster.send_request(endpoint, "GET", OBJECT_PATH).body
        if IS_CONTROL:
            assert cluster.send_request(endpoint, "PUT", OBJECT_PATH, body=b"correct").status == 200
        else:
            assert cluster.send_request(endpoint, "DELETE", OBJECT_PATH, {"versionId": overwrite.headers["x-amz-version-id"]}).status == 204
        current_content = cluster.send_request(endpoint, "GET", OBJECT_PATH).body
        assert (copied_content, current_content) == (b"corrupt", b"correct")

        run_tool(cluster, "ls", "s3://results", "--output=2.parquet")
        listed_keys = run_tool(cluster, "diff", "1.parquet", "2.parquet", "--added=-", "--changed=-").splitlines()
        print(f"{copied_content=}, {current_content=}, {listed_keys=}, expected ['calls.vcf']")
        return listed_keys != ["calls.vcf"]


run_main(main)
