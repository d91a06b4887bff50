"""Starts both example load balancers, and proxies of several builds, in front of a harness.Cluster with TLS."""
import os
import pathlib
import re
import subprocess

from balancer import COMMANDS, NGINX_MAIN_FILE
from harness import BINARY, wait_until

BALANCER_ENDPOINTS = {"haproxy.cfg": "https://127.0.0.1:8443", "nginx.conf": "https://127.0.0.1:8444"}


def start_balancers(cluster):
    subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1 -keyout s3.key -out s3.crt && cat s3.crt s3.key > s3.pem"
                   f" && cat s3.crt {cluster.info['ca_certificate']} > bundle.crt", shell=True, cwd=cluster.directory, check=True, capture_output=True)
    cluster.tls_context.load_verify_locations(cluster.directory / "s3.crt")
    (cluster.directory / "main.conf").write_text(NGINX_MAIN_FILE.replace("events {}", "events { worker_connections 2000; }"))
    for name, endpoint in BALANCER_ENDPOINTS.items():
        text = pathlib.Path(os.environ["SHARDWALK_SOURCE"], "packaging/examples", name).read_text()
        for old, new in (("*:443", ":443"), (":443", endpoint.removeprefix("https://")), ("s3.example.com", "localhost"), ("/etc/ssl/private", str(cluster.directory)), ("/etc/shardwalk/ca.crt", cluster.info["ca_certificate"])):
            text = text.replace(old, new)
        (cluster.directory / name).write_text(re.sub(r"store0(\d):9000", lambda match: cluster.endpoints[int(match[1]) - 1].removeprefix("https://"), text))
        cluster.start_process(COMMANDS[name].split(), name)
        wait_until(lambda: cluster.send_request(endpoint, "GET", "/").status == 200, 30)


def start_proxy(cluster, endpoints, address, binary=BINARY):
    """Return the endpoint of the proxy."""
    environment = {**cluster.get_environment(GOMAXPROCS="2"), "AWS_CA_BUNDLE": str(cluster.directory / "bundle.crt")}
    cluster.start_process([binary, "proxy", "--endpoints", ",".join(endpoints), "--listen", address], f"proxy-{address}", env=environment)
    wait_until(lambda: cluster.send_request(f"http://{address}", "GET", "/").status == 200)
    return f"http://{address}"


def start_routes(cluster, earlier_binaries=()):
    """Return endpoints by name. A client of 127.0.0.2 has the address 127.0.0.1, and so is remote."""
    start_balancers(cluster)
    haproxy, nginx = BALANCER_ENDPOINTS.values()
    routes = {"proxy": start_proxy(cluster, cluster.endpoints, "127.0.0.1:8900"), "remote-proxy": start_proxy(cluster, cluster.endpoints, "127.0.0.2:8901"),
              "proxy-haproxy": start_proxy(cluster, [haproxy], "127.0.0.2:8902"), "proxy-nginx": start_proxy(cluster, [nginx], "127.0.0.2:8903"), "haproxy": haproxy, "nginx": nginx}
    for index, binary in enumerate(earlier_binaries):
        routes[binary[-7:]] = start_proxy(cluster, cluster.endpoints, f"127.0.0.1:{8910 + index}", binary)
    return routes
