"""The documented second-site job deletes the last copies of the objects that a recovery has lost.

The script follows "Second site" of docs/user/sync.md and steps 1 to 6 of "Recover a set". --control stops the job before step 4.
"""

import collections
import os
import re
import subprocess

from harness.installed_cluster import Cluster, map_parallel, run_scenario, wait_until

SMALL_KEYS = [f"small{number}" for number in range(1000)]
LARGE_KEYS = [f"large{number}" for number in range(40)]
LARGE_BODY = b"x" * 100_000


def get_endpoint(cluster: Cluster) -> str:
    return f"http://{cluster.get_name(0)}:{cluster.port}"


def create_second_site() -> Cluster:
    """The harness derives the addresses from the process id, so the second cluster needs other ports."""
    cluster = Cluster(4, 1, 4, 1)
    cluster.port += 100
    for path in cluster.directory.rglob("cluster.toml"):
        text = path.read_text()
        for offset in range(3):
            text = text.replace(f"_port = {cluster.port - 100 + offset}", f"_port = {cluster.port + offset}")
        path.write_text(text)
    return cluster


def start_job(primary: Cluster, second_site: Cluster) -> subprocess.Popen[bytes]:
    (configuration_path := primary.directory / "aws-config").write_text(
        "".join(
            f"[{section}]\nregion = us-east-1\nendpoint_url = {get_endpoint(cluster)}\n"
            f"aws_access_key_id = {cluster.root_key[0]}\naws_secret_access_key = {cluster.root_key[1]}\n"
            for section, cluster in (("default", primary), ("profile second-site", second_site))
        )
    )
    environment = {"PATH": os.environ["PATH"], "HOME": str(primary.directory), "AWS_CONFIG_FILE": str(configuration_path)}
    environment["AWS_EC2_METADATA_DISABLED"] = "true"
    arguments = ["sync", "s3://data", "s3://data", "--destination-profile=second-site", "--delete", "--every=3s"]
    with (primary.directory / "job.log").open("ab") as log:
        return subprocess.Popen([primary.binary, *arguments], env=environment, stdout=log, stderr=log)


def count_statuses(cluster: Cluster) -> dict[int, int]:
    return dict(collections.Counter(map_parallel(lambda key: cluster.send_request(0, "GET", f"/data/{key}").status, LARGE_KEYS)))


def check_second_site(is_control: bool) -> bool:
    with Cluster(4, 1, 4, 1) as primary, create_second_site() as second_site:
        primary.start_service()
        second_site.start_service()
        primary.put_objects(0, "data", SMALL_KEYS)
        for key in LARGE_KEYS:
            assert primary.send_request(0, "PUT", f"/data/{key}", body=LARGE_BODY).status == 200
        primary.processes["job"] = start_job(primary, second_site)
        assert wait_until(lambda: "copied 1040" in primary.read_log("job").replace(",", ""), 90), primary.read_log("job")

        primary.stop_nodes(2, 3)
        for index in (2, 3):
            primary.empty_directory(primary.get_disks(index)[0])
        primary.start_nodes(2, 3)
        assert wait_until(lambda: primary.run_command("recover", "--set=0")[0] == 0, 60)
        if is_control:
            primary.stop_nodes("job")
        for flags in (["--confirm"], ["--confirm", "--delete-lost"]):
            print("second site before recover", *flags, count_statuses(second_site))
            exit_status, output = primary.run_command("recover", "--set=0", *flags)
            assert exit_status == 0, output
        wait_until(lambda: re.search("deleted [1-9]", primary.read_log("job")), 15 if is_control else 90)
        print(*[line for line in primary.read_log("job").splitlines() if line.startswith("copied") and "deleted 0" not in line])
        statuses = count_statuses(second_site)
        print("primary:", count_statuses(primary), "second site:", statuses)
        return 404 in statuses


if __name__ == "__main__":
    run_scenario(check_second_site)
