"""While a download replaces a file of mode 0600 in a directory of mode 0700, another user can read the new content under .shardwalk/staging.

It needs root. --control has a directory as the source, for which the staging directory is private.
"""

import os
import pathlib
import subprocess
import tempfile
import time

from harness.dev_cluster import Cluster
from harness.other_stores import BINARY, IS_CONTROL, create_client, create_environment, exit_with_verdict

NOBODY_ID, SECRET = 65534, b"confidential " * 300_000


def read_as_other_user(directory):
    command = ["find", directory, "-type", "f", "-readable", "-exec", "head", "--quiet", "--bytes=13", "{}", "+"]
    return subprocess.run(command, user=NOBODY_ID, group=NOBODY_ID, extra_groups=[], cwd="/", capture_output=True).stdout


def check_privacy():
    os.umask(0o022)
    root = pathlib.Path(tempfile.mkdtemp())
    root.chmod(0o755)
    source, destination = root / "source", root / "backup"
    for directory, content in ((source, SECRET), (destination, b"old")):
        (directory / "private").mkdir(mode=0o700, parents=True)
        (directory / "private/patients.csv").write_bytes(content)
        (directory / "private/patients.csv").chmod(0o600)
    with Cluster() as cluster:
        client = create_client(cluster.endpoint, cluster.credentials)
        client.create_bucket(Bucket="results")
        client.put_object(Bucket="results", Key="private/patients.csv", Body=SECRET)
        process = subprocess.Popen(
            [BINARY, "sync", source if IS_CONTROL else "s3://results", destination, "--profile", "store", "--bandwidth-limit", "1MB"],
            env=create_environment(store=(cluster.endpoint, cluster.credentials)),
        )
        attempt_count = read_count = 0
        deadline = time.monotonic() + 60
        while process.poll() is None and time.monotonic() < deadline:
            attempt_count, read_count = attempt_count + 1, read_count + (SECRET[:13] in read_as_other_user(destination))
            time.sleep(0.1)
        assert process.wait(1) == 0 and attempt_count > 5 and (destination / "private/patients.csv").read_bytes() == SECRET
    return read_count > 0, f"the user {NOBODY_ID} read the content of the private file in {read_count} of {attempt_count} attempts during the sync"


exit_with_verdict(check_privacy)
