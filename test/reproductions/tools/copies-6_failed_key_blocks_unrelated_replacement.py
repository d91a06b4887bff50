"""A key that fails must not prevent the copy of an unrelated file whose earlier size it has.

In the control, the failing file is one byte longer.
"""

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked


def main() -> tuple[int, str]:
    with Cluster() as cluster:
        send_checked(cluster, "PUT", "/results")
        source = cluster.directory / "source"
        source.mkdir()
        (source / "samples.db").write_bytes(b"a" * 4096)
        assert run_tool(cluster, "sync", source, "s3://results").returncode == 0
        expected = b"b" * 8192
        (source / "samples.db").write_bytes(expected)
        (source / "caf\udce9.db").write_bytes(b"c" * (4096 + IS_CONTROL))  # A Latin-1 name cannot be a key.
        statuses = [run_tool(cluster, "sync", source, "s3://results").returncode for _ in range(3)]
        is_current = send_checked(cluster, "GET", "/results/samples.db").body == expected
    if not is_current:
        return BUG, f"BUG: three runs exit with {statuses}, and none copies samples.db"
    return HELD, "held: samples.db is current"


run_main(main)
