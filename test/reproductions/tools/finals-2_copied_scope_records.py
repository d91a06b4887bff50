"""Runs diff on manifests that were copied or renamed, and follows its advice.

--control leaves out each case's trigger.
"""

import concurrent.futures
import json
import random
import re
import subprocess
import time

from harness.growth_cluster import BINARY, Cluster
from harness.versioned_buckets import IS_CONTROL, exit_with_result

MAX_PASS_COUNT = 500


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1) as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
        cluster.start_service()
        cluster.put_objects(0, [f"existing-{index}" for index in range(100)])
        root = cluster.directory / "manifests"
        (root / "passes").mkdir(parents=True)
        environment = {"AWS_ACCESS_KEY_ID": cluster.root_key[0], "AWS_SECRET_ACCESS_KEY": cluster.root_key[1], "AWS_REGION": "us-east-1",
                       "AWS_EC2_METADATA_DISABLED": "true", "HOME": str(root), "PATH": "/usr/bin:/bin"}
        list_command = f"{BINARY} ls s3://data --endpoints=http://127.0.0.1:{cluster.ports[0]}"
        failures = []

        def run_shell(directory: str, command: str) -> tuple[int, str, str]:
            (root / directory).mkdir(exist_ok=True)
            result = subprocess.run(["/bin/bash", "-c", command], env=environment, cwd=root / directory, capture_output=True, text=True)
            return result.returncode, result.stdout.strip(), result.stderr.strip()

        def write_manifest(name: str) -> None:
            assert run_shell("passes", f"{list_command} --output={name}")[0] == 0

        def write_manifest_with_change(name: str, key: str) -> None:
            time.sleep(1.1)
            for _ in range(MAX_PASS_COUNT):
                (root / "passes" / f".{name}.scope").unlink(missing_ok=True)
                listing = executor.submit(write_manifest, name)
                time.sleep(random.random() * pass_seconds)
                assert cluster.send_request(1, "PUT", f"/data/{key}").status == 200
                listing.result()
                changes = json.loads((root / "passes" / f".{name}.scope").read_text()).get("changes", [])
                if any("etag" in change for change in changes) and key not in (root / "passes" / name).read_text():
                    return
                assert cluster.send_request(1, "DELETE", f"/data/{key}").status == 204
            raise AssertionError(f"none of {MAX_PASS_COUNT} passes had a created key")

        def copy_passes(directory: str, *names: str) -> None:
            assert run_shell(directory, "cp -p " + " ".join(f"../passes/{name}.txt ../passes/.{name}.txt.scope" for name in names) + " .")[0] == 0

        def run_diff(directory: str, arguments: str) -> tuple[int, str, str]:
            result = run_shell(directory, f"{BINARY} diff {arguments}")
            print(directory, arguments, result)
            return result

        def follow_copy_advice(directory: str, message: str) -> None:
            if match := re.search(r"which (\S+) has; copy that file to ([^\s,]+)", message):
                run_shell(directory, "cp %s %s" % match.groups())

        def check_result(directory: str, result: tuple[int, str, str], expected: str) -> None:
            if result[0] == 0 and result[1] != expected:
                failures.append(directory)

        start_time = time.monotonic()
        write_manifest("1.txt")
        pass_seconds = time.monotonic() - start_time
        write_manifest_with_change("2.txt", "created-a")
        write_manifest("3.txt")
        assert cluster.send_request(1, "DELETE", "/data/created-a").status == 204
        write_manifest_with_change("4.txt", "created-b")
        assert cluster.send_request(1, "DELETE", "/data/created-b").status == 204
        time.sleep(1.1)
        write_manifest("5.txt")

        # finals-1: the advice names a record of another pass.
        copy_passes("finals-1a", "1", "3", *([] if IS_CONTROL else ["2"]))
        run_shell("finals-1a", "mv 1.txt old.txt")
        follow_copy_advice("finals-1a", run_diff("finals-1a", "old.txt 3.txt --added=-")[2])
        check_result("finals-1a", run_diff("finals-1a", "old.txt 3.txt --added=-"), "created-a")
        copy_passes("finals-1b", "4", "5", *([] if IS_CONTROL else ["2"]))
        run_shell("finals-1b", "cp 4.txt old.txt")
        follow_copy_advice("finals-1b", run_diff("finals-1b", "old.txt 5.txt --deleted=-")[2])
        check_result("finals-1b", run_diff("finals-1b", "old.txt 5.txt --deleted=-"), "created-b")

        # finals-2: a copy of the directory hides a stale record.
        for index, command in enumerate(["cp -r ../stale/. .", "cp ../stale/*.txt ../stale/.*.scope .", "cp -a ../stale/. ."]):
            copy_passes("stale", "1", "4", "5")
            run_shell("stale", "mv .1.txt.scope .old.txt.scope; rm 1.txt; mv 4.txt old.txt")
            directory = f"finals-2-{index}"
            run_shell(directory, "cp -a ../stale/. ." if IS_CONTROL else command)
            print(command, run_shell(directory, "stat -c %.9Y old.txt .old.txt.scope")[1].split())
            check_result(directory, run_diff(directory, "old.txt 5.txt --deleted=-"), "created-b")

        # finals-3: the manifest "was only copied", from the later pass.
        copy_passes("finals-3", "1", "4", "5")
        run_shell("finals-3", "mv 1.txt old.txt; mv .1.txt.scope .old.txt.scope; cp 4.txt old.txt")
        if "only copied" in run_diff("finals-3", "old.txt 5.txt --deleted=-")[2]:
            run_shell("finals-3", "cp .4.txt.scope .old.txt.scope" if IS_CONTROL else "touch .old.txt.scope")
        check_result("finals-3", run_diff("finals-3", "old.txt 5.txt --deleted=-"), "created-b")

        # finals-4: a manifest with its own record is refused after a later pass was replaced.
        copy_passes("finals-4", "1", "2")
        run_shell("finals-4", f"{list_command} --output=2.txt; cp .1.txt.scope .old.txt.scope; sleep 0.1; cp 1.txt old.txt" + "; touch .old.txt.scope" * IS_CONTROL)
        if run_diff("finals-4", "old.txt 2.txt --deleted=-")[0]:
            failures.append("finals-4")

        newer_count = 0
        for output_format in ("text", "csv", "jsonl"):
            for target in ("--output=m", "> m", "--apply-changes --output=m"):
                for _ in range(5):
                    result = run_shell("untouched", f"{list_command} --format={output_format} {target} && test ! m -nt .m.scope")
                    newer_count += result[0] != 0
        print(f"{newer_count} of 45 untouched manifests are newer than their scope file", result)
        return int(bool(failures)), f"failed cases: {failures}"


exit_with_result(run_test)
