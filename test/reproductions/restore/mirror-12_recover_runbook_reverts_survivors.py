"""Step 6 of docs/operator/recover.md must not destroy acknowledged writes that have survived the loss.

The script takes the `shardwalk sync` command from that page. The control has no writes between the backup and the loss."""

import os
import pathlib
import re
import shlex
import shutil
import signal
import subprocess
import time

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked, wait_until

OBJECT_COUNT, LOST_SET = 60, 1


def read_runbook_command(backup):
    text = (pathlib.Path(os.environ["SHARDWALK_SOURCE"]) / "docs/operator/recover.md").read_text()
    return [argument.replace("/backup/results", str(backup)) for argument in shlex.split(re.search(r"\$ shardwalk (sync .*)", text)[1])]


def read_object(cluster, key):
    response = cluster.send_request("GET", f"/results/{key}")
    assert response.status in (200, 404), (key, response.status)
    return response.body if response.status == 200 else None


def destroy_disks(cluster, set_index, disk_count):
    nodes = cluster.description["nodes"]
    cluster.signal_nodes(signal.SIGKILL, *range(len(nodes)))
    time.sleep(1)
    for path in [disk["path"] for node in nodes for disk in node["disks"] if disk["set"] == set_index][:disk_count]:
        shutil.rmtree(path)
        os.mkdir(path, 0o700)
    for node in nodes:
        node["pid"] = subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).pid


def main():
    with Cluster("--set-size=4") as cluster:
        send_checked(cluster, "PUT", "/results")
        keys, backup = [f"sample-{index:02d}.vcf" for index in range(OBJECT_COUNT)], cluster.directory / "backup"
        acknowledged = {key: b"first call " * 4000 for key in keys}
        for key in keys:
            send_checked(cluster, "PUT", f"/results/{key}", body=acknowledged[key])
        assert run_tool(cluster, "sync", "s3://results", backup).returncode == 0
        for index, key in enumerate([] if IS_CONTROL else keys[:40]):
            acknowledged[key] = b"corrected call " * 4000 if index % 2 else None
            send_checked(cluster, "PUT" if index % 2 else "DELETE", f"/results/{key}", body=acknowledged[key] or b"")

        destroy_disks(cluster, LOST_SET, 2)
        recover = ["recover", "--dev-dir", cluster.data_directory, "--set", LOST_SET, "--confirm"]
        wait_until(lambda: time.sleep(2) or run_tool(cluster, *recover).returncode == 0, 90)
        os.chdir(cluster.directory)
        wait_until(lambda: run_tool(cluster, *recover, "--delete-lost", "--output", "lost.txt").returncode == 0, 60)
        intact = {key: content for key, content in acknowledged.items() if read_object(cluster, key) == content}
        assert 0 < len(intact) < OBJECT_COUNT, "the loss must affect some objects, and not all"
        assert run_tool(cluster, *read_runbook_command(backup)).returncode == 0
        damaged = [key for key in intact if read_object(cluster, key) != intact[key]]
    reverted_count = sum(intact[key] is not None for key in damaged)
    if damaged:
        return BUG, f"BUG: step 6 replaced {reverted_count} intact, newer objects by the backup's, and revived {len(damaged) - reverted_count} deleted ones"
    return HELD, f"held: no intact object was replaced; {len(damaged)} deleted ones were revived"


run_main(main)
