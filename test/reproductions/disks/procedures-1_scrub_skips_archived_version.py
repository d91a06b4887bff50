"""A version that becomes noncurrent during "disk scrub" is not verified, so "Replace one drive" loses it. --control overwrites after the scrub."""

import json
import os

from harness.installed_cluster import wait_until
from harness.operated_cluster import IS_CONTROL, OperatedCluster, flip_byte, run_reproduction

FILLER_COUNT, FILLER_SIZE, OBJECT_SIZE = 30, 1200_000, 3000_000


def create_bucket_with_high_id(cluster):
    """Ids are random. For half of them, the older versions sort before the current objects."""
    for number in range(40):
        cluster.create_bucket(name := f"results{number}")
        names = json.loads(cluster.run_checked("recover", "--set=0", "--json"))["bucket_names"]  # A dry run.
        if any(int(bucket_id) >= 1 << 63 and other == name for bucket_id, other in names.items()):
            return name
    raise AssertionError("no bucket id has the high bit")


def run_scenario():
    # The limit stands in for a large disk, whose scrub takes hours.
    with OperatedCluster(4, 1, 4, 1, server_flags=["--maintenance-scrub-bytes-per-second=1500KiB"]) as cluster:
        cluster.start_service()
        bucket = create_bucket_with_high_id(cluster)
        cluster.enable_versioning(bucket)
        for number in range(FILLER_COUNT):
            cluster.send_checked(0, "PUT", f"/{bucket}/a{number:02}", body=os.urandom(FILLER_SIZE))
        body = os.urandom(OBJECT_SIZE)
        version_id = cluster.send_checked(0, "PUT", f"/{bucket}/z", body=body).headers["x-amz-version-id"]
        cluster.wait_until_healthy()
        (path,) = cluster.find_shard_files(1, OBJECT_SIZE // 3, OBJECT_SIZE)
        flip_byte(path)

        def get_scrubs():
            return [disk["scrub"] for disk in cluster.get_status()["sets"][0]["disks"]]

        cluster.run_checked("disk", "scrub")
        assert wait_until(lambda: all(scrub["verified_bytes"] > 2 * FILLER_SIZE for scrub in get_scrubs()), 30)
        if not IS_CONTROL:
            cluster.send_checked(0, "PUT", f"/{bucket}/z", body=b"new content")
        assert all(scrub["is_running"] for scrub in get_scrubs())
        assert wait_until(lambda: not any(scrub["is_running"] for scrub in get_scrubs()), 90)
        if IS_CONTROL:
            cluster.send_checked(0, "PUT", f"/{bucket}/z", body=b"new content")
        cluster.wait_until_healthy()
        damaged_count = sum(scrub["damaged_count"] for scrub in get_scrubs())
        print(f"the scrub found {damaged_count} damaged shards; MAY LOSE is {cluster.get_status()['sets'][0]['fault_tolerance']}")

        cluster.replace_drive(cluster.get_disks(2)[0])
        print(cluster.run_command("status", "--check", "--wait=20s")[1])
        response = cluster.send_request(0, "GET", f"/{bucket}/z", {"versionId": version_id})
        if response[:2] == (200, body):
            return False, "the version is intact after the scrub and the replacement"
        report = cluster.run_checked("recover", "--set=0")
        print(report)
        assert f"lost version {version_id}" in report, response[:2]
        return True, f"the scrub found {damaged_count} damaged shards, and after the replacement of one drive version {version_id} is lost"


run_reproduction(run_scenario)
