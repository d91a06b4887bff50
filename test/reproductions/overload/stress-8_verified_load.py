#!/usr/bin/env python3
"""T1: checked waves over a verified load, beside a burst, a slow drive and a partition, on two groups of 12+4.
One of four loaders starts late, and the wave before it must report missing keys."""

import json
import subprocess
import sys
import time

from harness.stress import BINARY, Cluster, set_slowdown

OBJECT_COUNT, LOADER_COUNT = 80000, 4


def load_objects(cluster, loader_indexes):
    arguments = f"bench load --tiny --objects {OBJECT_COUNT} --seed 7 --concurrency 128 --client-count {LOADER_COUNT}"
    for loader in [cluster.start_command(f"{arguments} --client-index {index}") for index in loader_indexes]:
        output = loader.communicate()[0]
        assert loader.returncode == 0, output


def run_wave(cluster, name, flags="", inject_fault=lambda: None):
    """Returns the violations by kind."""
    arguments = f"bench wave --cold --json --listers 16 --writes-per-second 300 --dev-dir {cluster.data_directory} {flags}"
    wave = subprocess.Popen([BINARY, *arguments.split()], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    inject_fault()
    result = json.loads(wave.communicate()[0])["results"][0]
    violations = {kind: count for kind, count in (result["violations"] or {}).items() if count}
    assert result.get("list_sources"), f"{name}: no page was checked"
    print(f"{name}: pages={result['list_sources']} errors={result['errors']} violations={violations}", flush=True)
    return violations


def partition_nodes(cluster, isolated_indexes, duration):
    other_indexes = [index for index in range(len(cluster.nodes)) if index not in isolated_indexes]
    time.sleep(4)
    for is_active in (True, False):
        for index in range(len(cluster.nodes)):
            peers = (other_indexes if index in isolated_indexes else isolated_indexes) if is_active else []
            assert cluster.send_request("POST", "/-/admin/fault", index, query={"partition": ",".join(map(str, peers))}).outcome == "200"
        time.sleep(duration if is_active else 0)


def run_wave_beside_import(cluster, name, import_flags, wave_flags, inject_fault=lambda: None):
    importer = cluster.start_command(f"bench import --tiny --bucket bench --duration 20s {import_flags}")
    violations = run_wave(cluster, name, "--duration 25s " + wave_flags, inject_fault)
    output = importer.communicate()[0]
    assert importer.returncode == 0, output
    return violations


with Cluster("--nodes 32 --disks-per-node 1 --set-size 16 --parity 4") as cluster:
    load_objects(cluster, range(LOADER_COUNT - 1))
    assert set(run_wave(cluster, "without one loader")) == {"missing_key"}
    load_objects(cluster, [LOADER_COUNT - 1])
    results = [run_wave(cluster, "complete load")]
    for route in ("direct", "proxied"):
        set_slowdown(cluster, 100, [0, 16])
        results.append(run_wave(cluster, f"{route}, slow drives", f"--duration 15s --route {route}"))
        set_slowdown(cluster, 1, [0, 16])
        results.append(
            run_wave_beside_import(cluster, f"{route}, burst", "--writes-per-second 20000 --max-puts-per-node 256", f"--route {route}")
        )
        results.append(
            run_wave_beside_import(
                cluster, f"{route}, partition", "--puts-per-node 32", f"--route {route}", lambda: partition_nodes(cluster, range(4), 12)
            )
        )
    results.append(run_wave(cluster, "fresh walks", "--force-walk"))
sys.exit(int(any(results)))
