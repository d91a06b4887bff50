"""Delays the loopback packets of given TCP ports through a TUN device of the current network namespace. It loses and rewrites nothing."""

import fcntl
import os
import pathlib
import queue
import struct
import subprocess
import threading
import time

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def delay_ports(table_id, port_range, round_trip_ms):
    if not round_trip_ms:
        return
    device, descriptor, packets = f"delay{table_id}", os.open("/dev/net/tun", os.O_RDWR), queue.SimpleQueue()
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", device.encode(), IFF_TUN_NO_PI))
    for scope in ("all", device):
        for name, value in (("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")):
            pathlib.Path("/proc/sys/net/ipv4/conf", scope, name).write_text(value)

    def receive_packets():
        while True:
            packet = os.read(descriptor, 65536)
            packets.put((time.monotonic() + round_trip_ms / 2000, packet))

    def deliver_packets():
        while True:
            delivery_time, packet = packets.get()
            time.sleep(max(0, delivery_time - time.monotonic()))
            os.write(descriptor, packet)

    for target in (receive_packets, deliver_packets):
        threading.Thread(target=target, daemon=True).start()
    commands = [f"link set {device} txqueuelen 10000 up", f"route add default dev {device} src 127.0.0.1 table {table_id}"]
    commands += [f"rule add pref 10 iif lo ipproto tcp {side} {port_range} lookup {table_id}" for side in ("sport", "dport")]
    if not subprocess.check_output("ip rule show pref 100".split()):
        commands += ["rule add pref 100 lookup local", "rule del pref 0"]
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)
