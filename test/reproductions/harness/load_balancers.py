"""Starts the load balancers of packaging/examples, with only addresses and paths replaced."""

import os
import pathlib
import re
import subprocess

from harness.isolated_cluster import wait_until

ENDPOINT = "https://127.0.0.1:8443"
NGINX_MAIN_FILE = """daemon off; master_process off; pid nginx.pid; events {}
http { access_log access.log; client_body_temp_path a; proxy_temp_path b; fastcgi_temp_path c; uwsgi_temp_path d; scgi_temp_path e; include nginx.conf; }"""
COMMANDS = {"nginx.conf": "nginx -e stderr -p . -c main.conf", "haproxy.cfg": "haproxy -db -n 200 -f haproxy.cfg"}


def start_load_balancer(cluster, example_name):
    text = pathlib.Path(os.environ["SHARDWALK_SOURCE"], "packaging/examples", example_name).read_text()
    for old, new in (
        ("*:443", ":443"),
        (":443", "127.0.0.1:8443"),
        ("s3.example.com", "localhost"),
        ("/etc/ssl/private", str(cluster.directory)),
        ("/etc/shardwalk/ca.crt", cluster.info["ca_certificate"]),
    ):
        text = text.replace(old, new)
    text = re.sub(r"store0(\d):9000", lambda match: cluster.endpoints[int(match[1]) - 1].removeprefix("https://"), text)
    (cluster.directory / example_name).write_text(text)
    (cluster.directory / "main.conf").write_text(NGINX_MAIN_FILE)
    subprocess.run(
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1 -keyout s3.key -out s3.crt && cat s3.crt s3.key > s3.pem",
        shell=True,
        cwd=cluster.directory,
        check=True,
        capture_output=True,
    )
    cluster.tls_context.load_verify_locations(cluster.directory / "s3.crt")
    cluster.start_process(COMMANDS[example_name].split(), "balancer")
    wait_until(lambda: cluster.send_request(ENDPOINT, "GET", "/").status == 200, 20)
