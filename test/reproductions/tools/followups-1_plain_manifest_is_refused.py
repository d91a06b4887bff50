"""diff refuses an untouched manifest beside its own scope record, on a file system whose times are whole seconds.

--control gives ext4 inodes with nanoseconds. --tar does so too, and extracts the files from a tar archive. --output replaces the redirection.
"""

import concurrent.futures
import json
import random
import subprocess
import sys
import time

from harness.growth_cluster import BINARY, Cluster
from harness.versioned_buckets import IS_CONTROL, exit_with_result

SAMPLE_COUNT, MAX_PASS_COUNT, KEY = 20, 500, "created"


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1) as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
        cluster.start_service()
        cluster.put_objects(0, [f"existing-{index}" for index in range(100)])
        directory = cluster.directory / "manifests"
        directory.mkdir()
        inode_bytes = "256" if IS_CONTROL or "--tar" in sys.argv else "128"
        subprocess.run(["mkfs.ext4", "-q", "-I", inode_bytes, cluster.directory / "image", "32M"], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", cluster.directory / "image", directory], check=True)
        cluster.directory = directory
        environment = {"AWS_ACCESS_KEY_ID": cluster.root_key[0], "AWS_SECRET_ACCESS_KEY": cluster.root_key[1], "AWS_REGION": "us-east-1",
                       "AWS_EC2_METADATA_DISABLED": "true", "HOME": str(directory)}

        def write_manifest(name: str) -> None:
            target = f"--output={name}" if "--output" in sys.argv else f"> {name}"
            command = f"{BINARY} ls s3://data --endpoints=http://127.0.0.1:{cluster.ports[0]} {target}"
            subprocess.run(["/bin/sh", "-c", command], env=environment, cwd=directory, check=True, capture_output=True)

        names = [f"monday-{index}.txt" for index in range(SAMPLE_COUNT)]
        for name in names:
            start_time = time.monotonic()
            write_manifest(name)
            pass_seconds = time.monotonic() - start_time
        time.sleep(1.1)
        # Tuesday's pass is repeated until the key is created behind it.
        for _ in range(MAX_PASS_COUNT):
            (directory / ".tuesday.txt.scope").unlink(missing_ok=True)
            listing = executor.submit(write_manifest, "tuesday.txt")
            time.sleep(random.random() * pass_seconds)
            assert cluster.send_request(1, "PUT", f"/data/{KEY}").status == 200
            listing.result()
            changes = json.loads((directory / ".tuesday.txt.scope").read_text()).get("changes", [])
            if any("etag" in change for change in changes) and KEY not in (directory / "tuesday.txt").read_text():
                break
            assert cluster.send_request(1, "DELETE", f"/data/{KEY}").status == 204
        else:
            raise AssertionError(f"none of {MAX_PASS_COUNT} passes had a created key")
        write_manifest("wednesday.txt")
        if "--tar" in sys.argv:
            subprocess.run("tar cf all.tar *.txt .*.scope && tar xf all.tar", shell=True, cwd=directory, check=True)
        results = {name: cluster.run_command("diff", name, "wednesday.txt", "--added=-", index=0) for name in names}
        refused = [name for name, result in results.items() if result != (0, KEY)]
        for name in refused[:1]:
            print(results[name])
            print("NEW is tuesday.txt by its absolute path:", cluster.run_command("diff", name, str(directory / "tuesday.txt"), "--added=-", index=0))
        return int(bool(refused)), f"{len(refused)} of {SAMPLE_COUNT} untouched manifests were refused"


exit_with_result(run_test)
