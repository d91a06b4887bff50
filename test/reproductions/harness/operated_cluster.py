"""Runbook steps and S3 calls for an installed cluster. The exit status is 1 if the bug shows, 0 if not, and 2 after an exception."""

import base64
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import traceback

from harness.installed_cluster import Cluster

IS_CONTROL = "--control" in sys.argv


def run_reproduction(scenario):
    """scenario returns (has_violation, message)."""
    try:
        has_violation, message = scenario()
    except Exception as error:
        traceback.print_exc()
        print("INCONCLUSIVE:", repr(error)[:300])
        sys.exit(2)
    print("BUG:" if has_violation else "OK:", message)
    sys.exit(int(has_violation))


class OperatedCluster(Cluster):
    def run_checked(self, *arguments, machine=0, timeout_seconds=150):
        exit_status, output = self.run_command(*arguments, machine=machine, timeout_seconds=timeout_seconds)
        assert exit_status == 0, (arguments, output)
        return output

    def get_status(self, machine=0):
        return json.loads(self.run_checked("status", "--json", machine=machine))

    def wait_until_healthy(self, machine=0):
        self.run_checked("status", "--check", "--wait=90s", machine=machine)

    def kill_nodes(self, *indexes):
        self.stop_nodes(*indexes, signal_number=signal.SIGKILL)

    def send_checked(self, index, method, path, query=None, headers=None, body=b""):
        response = self.send_request(index, method, path, query, headers, body)
        assert response.status in (200, 204) and not response.body.lstrip().startswith(b"<Error>"), (method, path, response[:2])
        return response

    def put_configuration(self, bucket, name, document, index=0):
        digest = base64.b64encode(hashlib.md5(document).digest()).decode()
        self.send_checked(index, "PUT", f"/{bucket}", {name: ""}, {"content-md5": digest}, document)

    def enable_versioning(self, bucket):
        self.put_configuration(bucket, "versioning", b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")

    def list_versions(self, bucket, index=0):
        """Return (element name, key, version id, is latest) for the first page."""
        text = self.send_checked(index, "GET", f"/{bucket}", {"versions": ""}).body.decode()
        return [
            (name, re.search("<Key>(.*?)<", content)[1], re.search("<VersionId>(.*?)<", content)[1], "<IsLatest>true" in content)
            for name, content in re.findall(r"<(Version|DeleteMarker)>(.*?)</\1>", text, re.DOTALL)
        ]

    def replace_drive(self, path):
        old_path = path.with_name(path.name + ".old")
        path.rename(old_path)
        path.mkdir(exist_ok=True)
        shutil.rmtree(old_path, ignore_errors=True)

    def join_names(self, indexes):
        return ",".join(map(self.get_name, indexes))

    def append_nodes(self, count):
        """Steps 1 to 3 of "Add machines". Return the new indexes."""
        indexes, cluster_file = list(range(len(self.nodes), len(self.nodes) + count)), self.directory / "cluster.toml"
        disks = f"--disks=/NODE/disk{{1..{self.disk_count}}}"
        command = [self.binary, "cluster", "add", "--hosts", self.join_names(indexes), disks, "--cluster", cluster_file]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        cluster_file.write_text(cluster_file.read_text().replace("/NODE/", ""))
        self.nodes += indexes
        self.storage_nodes += indexes
        for index in indexes:
            self.install_files(index)
            assert (result := self.format_node(index))[0] == 0, result
        self.start_nodes(*indexes)
        self.wait_until_ready(indexes)
        return indexes

    def find_shard_files(self, index, min_size, max_size):
        paths = [path for disk in self.get_disks(index) for path in disk.glob("**/shardwalk-shards/*/*")]
        return [path for path in paths if min_size <= path.stat().st_size <= max_size]


def flip_byte(path, offset=1000):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))
        file.flush()
        os.fsync(file.fileno())
