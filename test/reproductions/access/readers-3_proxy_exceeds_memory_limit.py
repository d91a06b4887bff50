"""A proxy with --memory 128MiB exceeds that limit while 200 jobs list long keys under 100 writes a second.

--control omits the writes.
"""

import pathlib
import subprocess
import time

from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, run_main
from harness.proxies import PROXY_ENDPOINT, start_proxy

MEMORY_LIMIT_MIB = 128
LISTER_COUNT = 200
WRITES_PER_SECOND = 0 if IS_CONTROL else 100
ROUND_COUNT = 5


def get_memory_mib(process: subprocess.Popen[bytes], field_name: str) -> int:
    status = pathlib.Path(f"/proc/{process.pid}/status").read_text()
    return int(status.partition(f"{field_name}:")[2].split()[0]) // 1024


def measure_round(cluster: Cluster) -> int:
    """Return the peak resident memory of a new proxy, in MiB."""
    proxy = start_proxy(cluster, f"--memory={MEMORY_LIMIT_MIB}MiB")
    flags = [f"--endpoints={PROXY_ENDPOINT}", f"--listers={LISTER_COUNT}", f"--writes-per-second={WRITES_PER_SECOND}", "--duration=10s"]
    wave = cluster.start_process([BINARY, "bench", "wave", *flags], "wave", env=cluster.get_environment(GOMAXPROCS="2"))
    peak_anonymous_mib = 0
    while wave.poll() is None:
        peak_anonymous_mib = max(peak_anonymous_mib, get_memory_mib(proxy, "RssAnon"))
        time.sleep(0.02)
    peak_mib = get_memory_mib(proxy, "VmHWM")
    print(f"limit {MEMORY_LIMIT_MIB} MiB, peak resident {peak_mib} MiB, peak anonymous {peak_anonymous_mib} MiB", flush=True)
    proxy.terminate()
    proxy.wait()
    return peak_mib


def main() -> bool:
    with Cluster() as cluster:
        load_flags = ["--tiny", "--long-keys", "--objects=40000", "--concurrency=128", f"--dev-dir={cluster.data_directory}"]
        load = cluster.run_command("bench", "load", *load_flags)
        assert load.returncode == 0, load.stderr
        return max(measure_round(cluster) for _ in range(ROUND_COUNT)) > MEMORY_LIMIT_MIB


run_main(main)
