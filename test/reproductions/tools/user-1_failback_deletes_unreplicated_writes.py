"""The return step of the second-site procedure must not destroy writes that were acknowledged after the last replication.

The commands are read from docs/user/sync.md, so a corrected procedure passes too. --control replicates every write before the failover.
"""

import os
import pathlib
import re
import shlex

from harness.dev_cluster import Cluster
from harness.user_commands import IS_CONTROL, read_object, run_reproduction, run_shardwalk, send_checked_request, write_profile


def read_return_commands(directory):
    """Return the arguments of each command after the failover step. Absolute paths are moved under directory."""
    manual = (pathlib.Path(os.environ["SHARDWALK_SOURCE"]) / "docs/user/sync.md").read_text()
    section = manual.split("## Second site")[1].split("\n## ")[0]
    lines = re.findall(r"^\s*\$ shardwalk (.*)$", section[section.index("After a failover") :], re.MULTILINE)
    if not lines:
        raise RuntimeError("the section 'Second site' has no command after the failover step")
    return [[f"{directory}{word}" if word.startswith("/") else word for word in shlex.split(line)] for line in lines]


def reproduce():
    with Cluster() as primary, Cluster(base_port=19400) as secondary:
        write_profile(
            primary, "second-site", endpoint_url=secondary.endpoint,
            aws_access_key_id=secondary.credentials[0], aws_secret_access_key=secondary.credentials[1],
        )
        replication = ("sync", "s3://results", "s3://results", "--destination-profile", "second-site", "--delete")
        for cluster in (primary, secondary):
            send_checked_request(cluster, "PUT", "/results")
        for index in range(200):
            send_checked_request(primary, "PUT", f"/results/old/{index}", body=b"replicated")
        run_shardwalk(primary, *replication, must_succeed=True)

        late_objects = {f"/results/new/{index}.bam": f"acknowledged content {index}".encode() for index in range(50)}
        late_objects["/results/old/0"] = b"acknowledged overwrite"
        for path, content in late_objects.items():
            send_checked_request(primary, "PUT", path, body=content)
        if IS_CONTROL:
            run_shardwalk(primary, *replication, must_succeed=True)

        send_checked_request(secondary, "PUT", "/results/during-failover", body=b"second site")
        local_directory = primary.directory / "local"
        local_directory.mkdir()
        for arguments in read_return_commands(local_directory):
            run_shardwalk(primary, *arguments)

        saved_contents = {path.read_bytes() for path in local_directory.rglob("*") if path.is_file()}
        lost_paths = [
            path for path, content in late_objects.items()
            if content not in (read_object(primary, path), read_object(secondary, path)) and content not in saved_contents
        ]
        return bool(lost_paths), f"{len(lost_paths)} of {len(late_objects)} acknowledged writes exist on neither site after the documented return"


run_reproduction(reproduce)
