"""An in-memory store with one page of ListObjectsV2, and GET, HEAD, PUT and DELETE of objects. It checks no signature."""

import contextlib
import hashlib
import http.server
import json
import subprocess
import sys
import threading
import time
import urllib.parse

from harness.other_stores import MINIO_CREDENTIALS, wait_for_store

ERROR_DOCUMENT = b'<?xml version="1.0" encoding="UTF-8"?><Error><Code>InternalError</Code><Message>Please try again.</Message></Error>'


@contextlib.contextmanager
def start_mock_store(rewrite_key=lambda key: key, get_sort_key=lambda key: key.encode(), fails_put=lambda key: False):
    """Yield the endpoint. A PUT for which fails_put is true stores nothing, and gets status 200 with ERROR_DOCUMENT."""
    objects = {}

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(self, *_):
            pass

        def send_reply(self, status, body=b"", etag=None):
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            if etag:
                self.send_header("ETag", etag)
                self.send_header("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(body)

        def send_listing(self, prefix):
            entries = "".join(
                f"<Contents><Key>{urllib.parse.quote(key)}</Key><LastModified>2026-01-01T00:00:00.000Z</LastModified>"
                f"<ETag>{format_etag(objects[key])}</ETag><Size>{len(objects[key])}</Size></Contents>"
                for key in sorted(objects, key=get_sort_key) if key.startswith(prefix)
            )
            self.send_reply(200, f"<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>false</IsTruncated>{entries}</ListBucketResult>".encode())

        def serve_request(self):
            url = urllib.parse.urlsplit(self.path)
            key = rewrite_key(urllib.parse.unquote(url.path[1:].partition("/")[2]))
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if not key and self.command == "GET":
                self.send_listing(urllib.parse.parse_qs(url.query).get("prefix", [""])[0])
            elif not key:
                self.send_reply(200)
            elif self.command == "PUT" and fails_put(key):
                self.send_reply(200, ERROR_DOCUMENT)
            elif self.command == "PUT":
                objects[key] = body
                self.send_reply(200, etag=format_etag(body))
            elif self.command == "DELETE":
                objects.pop(key, None)
                self.send_reply(204)
            elif key in objects:
                self.send_reply(200, objects[key], format_etag(objects[key]))
            else:
                self.send_reply(404, b"<Error><Code>NoSuchKey</Code></Error>")

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve_request

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    # A client that exits resets its idle connections, and the runner takes the traceback for a crash.
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    try:
        yield f"http://127.0.0.1:{server.server_port}"
    finally:
        server.shutdown()


def format_etag(content):
    return f'"{hashlib.md5(content).hexdigest()}"'


@contextlib.contextmanager
def start_seaweedfs():
    """Yield the endpoint of a mock with the key rewriting and the listing order of SeaweedFS 4.18, or with --seaweedfs that of `weed` in PATH."""
    if "--seaweedfs" not in sys.argv:
        with start_mock_store(lambda key: key.replace("\\", "/"), lambda key: key.encode().split(b"/")) as endpoint:
            yield endpoint
        return
    identity = {"name": "test", "credentials": [dict(zip(("accessKey", "secretKey"), MINIO_CREDENTIALS))], "actions": ["Admin", "Read", "Write", "List"]}
    # SeaweedFS has Unix sockets with fixed names in /tmp, so it gets a private one.
    script = (
        'mount -t tmpfs tmpfs /tmp && cd /tmp && echo "$1" > s3.json && TMPDIR=/tmp exec weed server -dir=/tmp -ip=127.0.0.1 -ip.bind=127.0.0.1 '
        "-s3 -s3.port=19600 -s3.config=/tmp/s3.json -master.volumeSizeLimitMB=64 -volume.max=50 -master.telemetry=false"
    )
    process = subprocess.Popen(
        ["unshare", "--mount", "sh", "-c", script, "sh", json.dumps({"identities": [identity]})], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    try:
        wait_for_store("http://127.0.0.1:19600", MINIO_CREDENTIALS)
        time.sleep(3)
        yield "http://127.0.0.1:19600"
    finally:
        process.kill()
        process.wait()
