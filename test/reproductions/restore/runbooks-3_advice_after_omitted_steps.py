"""Five procedures of the manual are run with a mistake. Each must name its cause, and the step that it names must give the right data.

The arguments select cases by name. The default is all.
"""

import sys

from harness.backups import BODIES, back_up_nodes, back_up_running_nodes, empty_nodes, has_all_objects, restore_nodes, start_with_objects
from harness.mounted_cluster import Cluster, run_scenario, wait_until


def wait_for_status_text(cluster, *expected_texts):
    is_shown = wait_until(
        lambda: all(text in cluster.run_command("status")[1] for text in expected_texts),
        30,
    )
    print(cluster.run_command("status")[1])
    return is_shown


def forget_history(cluster, indexes):
    for index in indexes:
        for pattern in ("*/synced-*", "*/placement-*"):
            for path in cluster.get_path(index, "state").glob(pattern):
                path.unlink()


def check_kept_successor_file(cluster):
    old_nodes, new_nodes = list(cluster.nodes), cluster.append_nodes(4, 1)
    cluster.check_command("cluster", "add")
    cluster.check_command("cluster", "remove", cluster.join_names(old_nodes))
    cluster.check_command("cluster", "wait")
    cluster.stop_nodes(*cluster.nodes)
    empty_nodes(cluster, old_nodes)
    forget_history(cluster, old_nodes)
    for index in old_nodes:
        cluster.install_files(index)
    cluster.start_nodes(*old_nodes)
    assert wait_until(
        lambda: (
            cluster.run_command(
                "recover",
                "--set",
                0,
                "--confirm",
                "--without",
                cluster.join_names(new_nodes),
            )[0]
            == 0
        ),
        60,
    )
    cluster.wait_until_ready()
    cluster.start_nodes(*new_nodes)

    def list_successor_files():
        return [path for index in new_nodes for path in cluster.get_path(index, "state").glob("*/placement-*-supersedes-*.gz")]

    def keep_new_nodes(deletes_files):
        cluster.stop_nodes(*cluster.nodes)
        empty_nodes(cluster, old_nodes)
        forget_history(cluster, old_nodes)
        for path in list_successor_files() if deletes_files else []:
            path.unlink()
        cluster.start_nodes(*new_nodes)
        assert wait_until(
            lambda: cluster.send_request(new_nodes[0], "GET", "/-/ready").status == (200 if deletes_files else 503),
            60,
        )
        cluster.start_nodes(*old_nodes)

    assert wait_until(lambda: len(list_successor_files()) == len(new_nodes), 60)
    keep_new_nodes(deletes_files=False)
    assert wait_until(lambda: cluster.send_request(old_nodes[0], "GET", "/-/ready").status != 0, 60)
    print(reason := cluster.send_request(new_nodes[0], "GET", "/-/ready").body.decode())
    keep_new_nodes(deletes_files=True)
    return has_all_objects(cluster, new_nodes[0]) and "placement-*-supersedes-*" in reason and "only copy" in reason


def check_unemptied_added_nodes(cluster):
    original_nodes = list(cluster.storage_nodes)
    cluster.stop_nodes(*cluster.nodes)
    back_up_nodes(cluster, original_nodes)
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready()
    cluster.append_nodes(4, 1)
    cluster.check_command("cluster", "add")
    cluster.check_command("cluster", "wait")
    _, refusal = restore_nodes(cluster, original_nodes)
    print(refusal)
    # The gateway keeps the later table in both restores.
    exit_status, output = restore_nodes(cluster, cluster.storage_nodes)
    print(output)
    return exit_status == 0 and all(has_all_objects(cluster, index) for index in cluster.nodes) and "was not restored" in refusal


def check_missing_backups(cluster):
    storage_nodes = list(cluster.storage_nodes)
    cluster.stop_nodes(*cluster.nodes)
    back_up_nodes(cluster, storage_nodes[:2])
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready()
    _, refusal = restore_nodes(cluster, storage_nodes)
    print(refusal)
    nodes_without_data = cluster.nodes[2:]
    cluster.stop_nodes(*nodes_without_data)
    empty_nodes(cluster, nodes_without_data)
    forget_history(cluster, nodes_without_data)
    cluster.start_nodes(*nodes_without_data)
    is_explained = wait_for_status_text(cluster, "later placement table", "do not run")
    assert wait_until(lambda: cluster.run_command("recover", "--set", 0)[0] == 0, 30)
    print(dry_run := cluster.run_command("recover", "--set", 0)[1])
    cluster.check_command("recover", "--set", 0, "--confirm")
    has_all_keys = sorted(cluster.list_keys(cluster.nodes[-1], "data")) == sorted(BODIES)
    return has_all_keys and is_explained and "do not confirm" in dry_run and "before a recovery" in refusal


def check_rolling_backup(cluster):
    for index in cluster.storage_nodes:
        cluster.stop_nodes(index)
        back_up_nodes(cluster, [index])
        cluster.start_nodes(index)
        cluster.wait_until_ready()
    _, refusal = restore_nodes(cluster, cluster.nodes)
    print(refusal)
    is_explained = "different stops" in refusal and "recover --set" in refusal
    cluster.check_command("recover", "--set", 0, "--confirm")
    return has_all_objects(cluster, 0) and is_explained


def check_running_backup(cluster):
    late_keys = back_up_running_nodes(cluster)
    restore_nodes(cluster, cluster.nodes)
    is_explained = wait_for_status_text(cluster, "while nodes were running", "recover --set 0")
    dry_run = cluster.check_command("recover", "--set", 0)
    return has_all_objects(cluster, 0) and is_explained and f"{len(BODIES)} objects intact, {len(late_keys)} lost" in dry_run


def check_advice(_is_control):
    has_violation = False
    for check in (
        check_kept_successor_file,
        check_unemptied_added_nodes,
        check_missing_backups,
        check_rolling_backup,
        check_running_backup,
    ):
        if check.__name__ in sys.argv or len(sys.argv) == 1:
            gateway_count = int(check in (check_unemptied_added_nodes, check_missing_backups))
            with Cluster(
                node_count=4,
                disk_count=1,
                set_size=4,
                parity=1,
                gateway_count=gateway_count,
            ) as cluster:
                start_with_objects(cluster)
                has_passed = check(cluster)
            print(f"{check.__name__}: has_passed={has_passed}")
            has_violation |= not has_passed
    return has_violation


run_scenario(check_advice)
