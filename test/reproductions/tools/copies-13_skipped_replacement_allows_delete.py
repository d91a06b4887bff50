"""--delete must keep `z` if the source renames it onto the existing `b` between two pages of the first listing.

The source is a mock with one key on each page. In the control, the last page takes 1.1 s, so the second listing starts in a later second.
"""

import email.utils
import hashlib
import http.server
import pathlib
import tempfile
import threading
import time
import urllib.parse

from harness.other_stores import IS_CONTROL, MINIO_CREDENTIALS, create_environment, exit_with_verdict, run_shardwalk

CONTENT = b"the renamed content"
objects = {"b": (b"old", time.time() - 60), "z": (CONTENT, time.time() - 60)}
is_rename_armed = threading.Event()


def format_page(query: dict[str, str]) -> bytes:
    start_after = query.get("continuation-token") or query.get("start-after", "")
    if start_after == "b" and is_rename_armed.is_set():
        is_rename_armed.clear()
        time.sleep(1 - time.time() % 1)
        objects["b"] = (objects.pop("z")[0], time.time())
        time.sleep(1.1 if IS_CONTROL else 0)
    keys = sorted(key for key in objects if key > start_after and key.startswith(query.get("prefix", "")))
    entries = "".join(
        f"<Contents><Key>{key}</Key><LastModified>{time.strftime('%Y-%m-%dT%H:%M:%S.000Z', time.gmtime(objects[key][1]))}</LastModified>"
        f'<ETag>"{hashlib.md5(objects[key][0]).hexdigest()}"</ETag><Size>{len(objects[key][0])}</Size></Contents>'
        for key in keys[:1]
    )
    token = f"<NextContinuationToken>{keys[0]}</NextContinuationToken>" if len(keys) > 1 else ""
    return f"<ListBucketResult><IsTruncated>{str(len(keys) > 1).lower()}</IsTruncated>{token}{entries}</ListBucketResult>".encode()


class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass

    def serve_request(self) -> None:
        url = urllib.parse.urlsplit(self.path)
        key, query = url.path[1:].partition("/")[2], dict(urllib.parse.parse_qsl(url.query))
        status, body, headers = 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        if not key:
            status, body = 200, format_page(query)
        elif key in objects:
            status, body = 200, objects[key][0]
            headers = {"ETag": f'"{hashlib.md5(body).hexdigest()}"', "Last-Modified": email.utils.formatdate(objects[key][1], usegmt=True)}
        self.send_response(status)
        for name, value in {**headers, "Content-Length": str(len(body))}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_GET = do_HEAD = serve_request


def check_rename() -> tuple[bool, str]:
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    environment, mirror = create_environment(mock=(f"http://127.0.0.1:{server.server_port}", MINIO_CREDENTIALS)), pathlib.Path(tempfile.mkdtemp())
    arguments = ("sync", "s3://results", mirror, "--profile", "mock", "--delete")
    assert run_shardwalk(environment, *arguments).returncode == 0
    is_rename_armed.set()
    status = run_shardwalk(environment, *arguments).returncode
    assert not is_rename_armed.is_set()
    names = [path.name for path in mirror.iterdir() if path.is_file() and path.read_bytes() == CONTENT]
    return not names, f"exit {status}; the destination has the renamed object under {names}"


exit_with_verdict(check_rename)
