"""A sync of a directory in which a program rewrites small files must succeed, as no file is renamed and no copy can fail.

In the control, all files have one size.
"""

import pathlib
import random
import threading

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked

FILE_COUNT, RUN_COUNT, WRITE_INTERVAL_SECONDS = 2000, 6, 0.0005


def write_file(source: pathlib.Path, index: int) -> None:
    (source / f"status{index}.json").write_bytes(random.randbytes(50 if IS_CONTROL else random.randint(40, 60)))


def rewrite_files(source: pathlib.Path, is_finished: threading.Event) -> None:
    while not is_finished.wait(WRITE_INTERVAL_SECONDS):
        write_file(source, random.randrange(FILE_COUNT))


def main() -> tuple[int, str]:
    with Cluster() as cluster:
        send_checked(cluster, "PUT", "/results")
        source = cluster.directory / "source"
        source.mkdir()
        for index in range(FILE_COUNT):
            write_file(source, index)
        assert run_tool(cluster, "sync", source, "s3://results").returncode == 0
        is_finished = threading.Event()
        writer = threading.Thread(target=rewrite_files, args=(source, is_finished), daemon=True)
        writer.start()
        results = []
        for _ in range(RUN_COUNT):
            is_finished.wait(2)
            results.append(run_tool(cluster, "sync", source, "s3://results"))
        is_finished.set()
        writer.join()
    refusal_counts = [result.stderr.count("may be the only copy") for result in results]
    description = f"the runs exit with {[result.returncode for result in results]}, and refuse {refusal_counts} replacements"
    return (BUG, f"BUG: {description}") if any(refusal_counts) else (HELD, f"held: {description}")


run_main(main)
