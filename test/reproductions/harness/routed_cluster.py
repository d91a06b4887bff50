"""A mounted_cluster.Cluster with one network namespace for each machine. The script itself reaches all of them."""

import subprocess

from harness.mounted_cluster import Cluster


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


class NetworkCluster(Cluster):
    subnet = property(lambda _: "10.9.0", lambda *_: None)  # It ignores the loopback subnet that Cluster assigns.

    def __init__(self, **options):
        self.connected_nodes = set()
        run_shell("mount -t tmpfs tmpfs /run && ip link add hub up type bridge && ip address add 10.9.0.254/24 dev hub")
        super().__init__(**options)

    def connect_node(self, index):
        if index not in self.connected_nodes:
            self.connected_nodes.add(index)
            run_shell(
                f"ip netns add node{index} && ip link add port{index} up master hub type veth peer name eth0 netns node{index} && "
                f"ip -n node{index} address add {self.get_name(index)}/24 dev eth0 && "
                f"ip -n node{index} link set eth0 up && ip -n node{index} link set lo up"
            )

    def start_process(self, index, arguments, environment=None):
        self.connect_node(index)
        with (self.directory / f"{index}.log").open("ab") as log:
            command = ["nsenter", f"--net=/run/netns/node{index}", self.binary, *arguments]
            self.processes[index] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def set_input_rule(self, index, rule):
        """Replace the machine's nftables rule for incoming packets. An empty rule accepts all."""
        self.connect_node(index)
        script = f"flush ruleset\ntable ip faults {{\nchain input {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n"
        subprocess.run(["nsenter", f"--net=/run/netns/node{index}", "nft", "-f", "-"], input=script, text=True, check=True)
