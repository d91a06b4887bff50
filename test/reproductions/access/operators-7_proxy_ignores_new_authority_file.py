"""With the default TLS, a running proxy serves nothing once the machines are replaced as docs/operator/grow.md describes.

The proxy's ca.crt is replaced in step 4, but the process keeps the one from its start. --control restarts the proxy in step 4.
"""

import http.client
import pathlib
import ssl
import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until

OLD_NODES = list(range(4))
PlainConnection = http.client.HTTPConnection


class TLSCluster(Cluster):
    def enable_tls(self) -> None:
        """Undo the harness's --plain-http, and make its requests to the nodes use TLS."""
        path = self.directory / "cluster.toml"
        text = path.read_text().replace("# tls_private_authority = false", "tls_private_authority = true")
        assert "\ntls_private_authority = true" in text
        path.write_text(text)
        for index in self.nodes:
            self.install_files(index)
        context = ssl._create_unverified_context()

        def open_connection(host: str, port: int, timeout: float) -> PlainConnection:
            connection = PlainConnection(host, port, timeout=timeout)
            if host != self.get_name("proxy"):
                connection.connect()
                connection.sock = context.wrap_socket(connection.sock)
            return connection

        http.client.HTTPConnection = open_connection

    def write_authority_file(self) -> pathlib.Path:
        command = [self.binary, "certificate", "--cluster", self.directory / "cluster.toml"]
        (path := self.directory / "ca.crt").write_bytes(subprocess.run(command, check=True, capture_output=True).stdout)
        return path

    def start_tls_proxy(self) -> None:
        environment = {
            "AWS_ACCESS_KEY_ID": self.root_key[0],
            "AWS_SECRET_ACCESS_KEY": self.root_key[1],
            "AWS_CA_BUNDLE": str(self.directory / "ca.crt"),
            "AWS_EC2_METADATA_DISABLED": "true",
            "HOME": str(self.directory),
        }
        endpoints = ",".join(f"https://{self.get_name(index)}:{self.port}" for index in OLD_NODES)
        self.start_process("proxy", ["proxy", "--endpoints", endpoints, "--listen", f"{self.get_name('proxy')}:{self.port}"], environment)
        assert wait_until(lambda: self.send_request("proxy", "GET", "/-/available").status == 200, 20)

    def probe_proxy(self) -> list[int]:
        requests = [("GET", "/data/key0", None), ("PUT", "/data/new", None), ("GET", "/data", {"list-type": "2"})]
        return [self.send_request("proxy", method, path, query).status for method, path, query in requests]


def check_proxy(is_control: bool) -> bool:
    with TLSCluster(4, 1, 4, 1) as cluster:
        cluster.enable_tls()
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", [f"key{number}" for number in range(20)])
        cluster.write_authority_file()
        cluster.start_tls_proxy()
        assert cluster.probe_proxy() == [200] * 3

        cluster.append_nodes(4, 1)
        cluster.write_authority_file()
        if is_control:
            cluster.stop_nodes("proxy")
            cluster.start_tls_proxy()
        for arguments in (["add"], ["wait"], ["remove", cluster.join_names(OLD_NODES)], ["wait"]):
            cluster.check_command("cluster", *arguments)
            print("cluster", arguments[0], cluster.probe_proxy())
        time.sleep(15)
        cluster.stop_nodes(*OLD_NODES)
        is_serving = wait_until(lambda: cluster.probe_proxy() == [200] * 3, 40)
        print("after the old nodes have stopped, through the proxy:", cluster.probe_proxy())
        print(cluster.check_command("status", "--check").splitlines()[0])
        print((cluster.directory / "proxy.log").read_text()[-500:])
        return not is_serving


if __name__ == "__main__":
    run_scenario(check_proxy)
