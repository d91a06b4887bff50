"""ShardwalkSetUnavailable does not fire in a partition if one disk of the set is being rebuilt.

A drive is replaced, a firewall then drops the RPC port, and a real Prometheus evaluates packaging/alerts.yml.
With --control, the rebuild finishes first. Needs nft, and prometheus on PATH or beside promtool.
"""

import json
import os
import pathlib
import re
import shutil
import subprocess
import time
import urllib.request

from harness.installed_cluster import map_parallel, wait_until
from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction

PROMETHEUS_ADDRESS = "127.0.0.1:19090"
# The rule has "for: 1m".
OBSERVATION_SECONDS = 90


def start_prometheus(cluster: OperatedCluster) -> subprocess.Popen[bytes]:
    binary = shutil.which("prometheus") or pathlib.Path(shutil.which("promtool")).resolve().with_name("prometheus")
    targets = [f"{cluster.get_name(index)}:{cluster.port + 2}" for index in cluster.nodes]
    configuration = {
        "global": {"scrape_interval": "2s", "scrape_timeout": "2s", "evaluation_interval": "2s"},
        "rule_files": [str(pathlib.Path(os.environ.get("SHARDWALK_SOURCE", ".")).resolve() / "packaging/alerts.yml")],
        "scrape_configs": [{"job_name": "shardwalk", "static_configs": [{"targets": targets}]}],
    }
    (path := cluster.directory / "prometheus.yml").write_text(json.dumps(configuration))
    arguments = [f"--config.file={path}", f"--storage.tsdb.path={cluster.directory}/tsdb", f"--web.listen-address={PROMETHEUS_ADDRESS}"]
    return subprocess.Popen([binary, *arguments], stderr=subprocess.DEVNULL)


def query_prometheus(expression: str) -> list[dict]:
    with urllib.request.urlopen(f"http://{PROMETHEUS_ADDRESS}/api/v1/query?query={expression}", timeout=5) as response:
        return json.load(response)["data"]["result"]


def is_disk_voting(cluster: OperatedCluster, index: int) -> bool:
    try:
        with urllib.request.urlopen(f"http://{cluster.get_name(index)}:{cluster.port + 2}/metrics", timeout=5) as response:
            return bool(re.search(r"^shardwalk_node_disk_voting{.*} 1$", response.read().decode(), re.MULTILINE))
    except OSError:
        return False


def check_alert() -> tuple[bool, str]:
    with OperatedCluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        content = os.urandom(100_000)
        map_parallel(lambda number: cluster.send_checked(0, "PUT", f"/data/key{number}", body=content), range(2000))
        cluster.processes["prometheus"] = start_prometheus(cluster)
        cluster.stop_nodes(3)
        cluster.empty_directory(cluster.get_disks(3)[0])
        cluster.start_nodes(3)
        assert wait_until(lambda: is_disk_voting(cluster, 3), 60)
        if IS_CONTROL:
            cluster.wait_until_healthy()
        rule = f"type filter hook input priority 0; tcp dport {cluster.port + 1} drop;"
        subprocess.run(["nft", "-f", "-"], input=f"table inet test {{\nchain input {{ {rule} }}\n}}\n", text=True, check=True)
        time.sleep(OBSERVATION_SECONDS)
        alerts = {(series["metric"]["alertname"], series["metric"]["alertstate"]) for series in query_prometheus("ALERTS")}
        print("reaches_quorum:", [series["value"][1] for series in query_prometheus("shardwalk_node_disk_reaches_quorum")])
        assert cluster.send_request(0, "GET", "/data/key0").status == 503
        return ("ShardwalkSetUnavailable", "firing") not in alerts, f"GET answers 503, and the alerts are {sorted(alerts)}"


run_reproduction(check_alert)
