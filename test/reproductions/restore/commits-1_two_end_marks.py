"""After a kill, one bit of the last journal write is flipped on each disk. `recover` must give up only that write.

DELETEs go on until every disk has two end marks behind its last frame, or one with --control.
"""

import os
import signal
import struct
import time

from harness.mounted_cluster import Cluster, run_scenario

BLOCK_SIZE, HEADER_SIZE = 4096, 36
KEYS = [f"key{number}" for number in range(100)]


def find_last_frame(drive, last_key):
    """Return the journal file with last_key, the offset of its last frame's last byte, and the count of later end marks."""
    path = max((path for path in drive.glob("shardwalk-index/journal-*") if last_key in path.read_bytes()), key=os.path.getmtime)
    content = path.read_bytes()
    seed = content[content.rindex(last_key) // BLOCK_SIZE * BLOCK_SIZE + 4 :][:8]
    offsets = [offset for offset in range(BLOCK_SIZE, len(content), BLOCK_SIZE) if content[offset + 4 : offset + 12] == seed]
    frames = [(*struct.unpack_from("<III", content, offset + 24), offset) for offset in offsets]
    end, start, offset = max((end, start, offset) for start, _, end, offset in frames if start < end)
    return path, offset + HEADER_SIZE + end - start - 1, sum(start < mark_start == mark_end for mark_start, _, mark_end, _ in frames)


def check_recovery(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        temporary_keys = [f"temporary{number:03}" for number in range(200)]
        cluster.put_objects(0, "data", KEYS + temporary_keys, thread_count=1)
        for key in temporary_keys:
            assert cluster.send_request(0, "DELETE", f"/data/{key}").status == 204
            time.sleep(0.05)
            frames = [find_last_frame(cluster.get_disks(index)[0], key.encode()) for index in cluster.nodes]
            if all(mark_count == (1 if is_control else 2) for *_, mark_count in frames):
                break
        cluster.stop_nodes(*cluster.nodes, signal_number=signal.SIGKILL)
        for index in cluster.nodes:
            path, offset, mark_count = find_last_frame(cluster.get_disks(index)[0], key.encode())
            print(f"disk {index} after the DELETE of {key}: {mark_count=}")
            content = bytearray(path.read_bytes())
            content[offset] ^= 1
            path.write_bytes(content)
        cluster.start_nodes(*cluster.nodes)
        time.sleep(3)
        print(cluster.run_command("recover", "--set", "0")[1])
        exit_status, output = cluster.run_command("recover", "--set", "0", "--confirm")
        if exit_status != 0:
            print("recover --confirm:", output)
            return True
        cluster.wait_until_ready()
        lost_count = sum(cluster.send_request(0, "GET", f"/data/{key}").body != key.encode() for key in KEYS)
        print(f"{lost_count} of {len(KEYS)} earlier objects are lost")
        return lost_count > 0


run_scenario(check_recovery)
