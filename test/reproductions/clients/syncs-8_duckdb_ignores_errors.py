"""DuckDB exits with 0, without a message, if the upload of a compressed CSV file gets 503, or if the lookup of read_text does.

Two of four nodes are killed before the commands start. --control kills none.
"""

import time

from harness.clients import kill_node, list_keys, restart_nodes, start_client
from harness.isolated_cluster import IS_CONTROL, Cluster, run_main


def run_query(cluster, query):
    """Return the exit status and the last line of the output."""
    access_key, secret_key = cluster.root_key
    script = f"""SET autoinstall_known_extensions = false; LOAD httpfs; SET threads = 2;
        CREATE SECRET (TYPE s3, KEY_ID '{access_key}', SECRET '{secret_key}', ENDPOINT '{cluster.endpoints[0].removeprefix("http://")}', USE_SSL false, URL_STYLE 'path');
        {query};"""
    process = start_client(cluster, cluster.endpoints[0], ["duckdb", "-unsigned", "-bail", "-csv", "-noheader", "-c", script])
    output, error_output = process.communicate(timeout=60)
    print(f"{query}: exit status {process.returncode}, stdout {output!r}, stderr {error_output[:100]!r}")
    return process.returncode, output.decode().splitlines()[-1]


def main():
    with Cluster() as cluster:
        cluster.put_objects("results", ["summary.txt"])
        killed_nodes = [] if IS_CONTROL else cluster.info["nodes"][2:]
        for node in killed_nodes:
            kill_node(node)
        time.sleep(1)
        exit_statuses = {
            key: run_query(cluster, f"COPY (FROM range(1000)) TO 's3://results/{key}'")[0]
            for key in ("table.csv", "table.csv.gz", "table.csv.zst")
        }
        read_status, row_count = run_query(cluster, "SELECT count(*) FROM read_text('s3://results/summary.txt')")
        restart_nodes(cluster, killed_nodes)
        stored_keys = list_keys(cluster, "results", cluster.endpoints[0])
        lost_keys = [key for key, exit_status in exit_statuses.items() if exit_status == 0 and key not in stored_keys]
        print(f"keys that were reported as written and do not exist: {lost_keys}")
        return bool(lost_keys) or read_status == 0 and row_count != "1"


run_main(main)
