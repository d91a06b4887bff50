"""`ls --output FILE` publishes FILE only when it is complete. A job runs `diff` as soon as FILE appears, on a disk whose fsync takes 0.5 s.

Keys are created during the pass. The control waits for the exit of `ls`."""

import itertools
import json
import subprocess
import threading
import time

from harness.sync_runs import BINARY, BUG, HELD, INCONCLUSIVE, IS_CONTROL, Cluster, run_main, run_tool, send_checked, wait_until


def create_keys(cluster, is_finished, created):
    for index in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
        send_checked(cluster, "PUT", f"/results/a-{threading.get_ident()}-{index}")
        created.append(f"a-{threading.get_ident()}-{index}")


def main():
    with Cluster() as cluster:
        subprocess.run([BINARY, "bench", "load", "--dev-dir", cluster.data_directory, "--bucket", "results", "--tiny", "--objects", "20000"], check=True, capture_output=True)
        manifests = [cluster.directory / f"night-{index}.txt" for index in range(3)]
        assert run_tool(cluster, "ls", "s3://results", "--output", manifests[0]).returncode == 0
        is_finished, created = threading.Event(), []
        writers = [threading.Thread(target=create_keys, args=(cluster, is_finished, created), daemon=True) for _ in range(4)]
        for writer in writers:
            writer.start()
        slow_disk = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=500000"]
        process = subprocess.Popen([*slow_disk, BINARY, "ls", "s3://results", "--output", manifests[1]], env=cluster.get_environment())
        wait_until(manifests[1].exists, 60)
        if IS_CONTROL:
            process.wait()
        first = run_tool(cluster, "diff", manifests[0], manifests[1])
        is_finished.set()
        assert process.wait() == 0
        for writer in writers:
            writer.join()
        time.sleep(1)
        if not json.loads((cluster.directory / ".night-1.txt.scope").read_text()).get("changed_keys"):
            return INCONCLUSIVE, "inconclusive: the pass has no changes"
        assert run_tool(cluster, "ls", "s3://results", "--output", manifests[2]).returncode == 0
        second = run_tool(cluster, "diff", manifests[1], manifests[2])
        assert second.returncode == 0
    missed = set(created) - set((first.stdout + second.stdout).split())
    if first.returncode == 0 and missed:
        return BUG, f"BUG: neither night reports {len(missed)} of {len(created)} new keys; the first prints only {first.stderr.strip()!r}"
    return HELD, f"held: the first comparison exits with {first.returncode}, and {len(missed)} keys are unreported"


run_main(main)
