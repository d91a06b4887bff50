"""ShardwalkSetUnavailable never fires while the nodes of a set run and cannot reach each other.

A firewall drops the RPC port, and a real Prometheus evaluates packaging/alerts.yml. --control kills two nodes instead.
Needs nft, and prometheus on PATH or beside promtool.
"""

import json
import os
import pathlib
import shutil
import signal
import subprocess
import time
import urllib.request

from harness.installed_cluster import Cluster, run_scenario, wait_until

ALERT_NAME = "ShardwalkSetUnavailable"
PROMETHEUS_ADDRESS = "127.0.0.1:19090"
# The rule has "for: 1m".
OBSERVATION_SECONDS = 100


def start_prometheus(cluster: Cluster) -> subprocess.Popen[bytes]:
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
    try:
        with urllib.request.urlopen(f"http://{PROMETHEUS_ADDRESS}/api/v1/query?query={expression}", timeout=5) as response:
            return json.load(response)["data"]["result"]
    except OSError:
        return []


def list_alerts() -> set[tuple[str, str]]:
    return {(series["metric"]["alertname"], series["metric"]["alertstate"]) for series in query_prometheus("ALERTS")}


def check_alert(is_control: bool) -> bool:
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        cluster.put_objects(0, "data", ["key"])
        cluster.processes["prometheus"] = start_prometheus(cluster)
        assert wait_until(lambda: len(query_prometheus("shardwalk_node_disk_voting")) == 4, 60)
        if is_control:
            cluster.stop_nodes(2, 3, signal_number=signal.SIGKILL)
        else:
            rule = f"type filter hook input priority 0; tcp dport {cluster.port + 1} drop;"
            subprocess.run(["nft", "-f", "-"], input=f"table inet test {{\nchain input {{ {rule} }}\n}}\n", text=True, check=True)
        time.sleep(OBSERVATION_SECONDS)
        alerts = list_alerts()
        status_line = cluster.run_command("status")[1].splitlines()[0]
        get_status = cluster.send_request(0, "GET", "/data/key").status
        print(f"{status_line}\nGET: {get_status}\nalerts after {OBSERVATION_SECONDS} s: {sorted(alerts)}")
        print("sum(shardwalk_node_disk_voting):", query_prometheus("sum(shardwalk_node_disk_voting)")[0]["value"][1], "with quorum 3")
        assert "unavailable" in status_line and get_status == 503
        return (ALERT_NAME, "firing") not in alerts


if __name__ == "__main__":
    run_scenario(check_alert)
