"""Shard files and small drives, on top of harness.single_set_cluster."""

import collections
import contextlib
import http.client
import json
import re
import shutil
import subprocess

from harness.single_set_cluster import require_condition, wait_until

Response = collections.namedtuple("Response", "status body headers")  # status is 0 after a connection error.


def send_request(cluster, index, method, path, body=b"", query=None, headers=None, timeout_seconds=60):
    host, target, signed_headers = cluster.sign_request(index, method, path, query, headers)
    try:
        with contextlib.closing(http.client.HTTPConnection(host, timeout=timeout_seconds)) as connection:
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                connection.request(method, target, body or None, signed_headers)
            response = connection.getresponse()
            return Response(response.status, response.read(), response.headers)
    except (OSError, AttributeError, http.client.HTTPException) as error:
        return Response(0, repr(error).encode(), {})


def create_versioned_bucket(cluster, name):
    document = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    require_condition(send_request(cluster, 0, "PUT", f"/{name}").status == 200, "CreateBucket failed")
    require_condition(send_request(cluster, 0, "PUT", f"/{name}", document, {"versioning": ""}).status == 200, "PutBucketVersioning failed")


def list_shard_files(cluster, index):
    return set(cluster.disk_paths[index].glob("shardwalk-shards/*/*"))


def flip_byte(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset, 0 if offset >= 0 else 2)
        position, value = file.tell(), file.read(1)[0]
        file.seek(position)
        file.write(bytes([value ^ 0xFF]))


def get_set_status(cluster):
    return json.loads(send_request(cluster, max(cluster.processes), "GET", "/-/admin/status").body)["sets"][0]


def wait_until_healthy(cluster, timeout_seconds=90):
    def is_healthy():
        return cluster.is_ready() and cluster.run_command("status", "--check").returncode == 0

    require_condition(wait_until(is_healthy, timeout_seconds), "the cluster did not become healthy")


def get_status_line(cluster):
    return re.sub(r"\s+", " ", cluster.run_command("status").stdout.splitlines()[0])


def replace_drive(cluster, index):
    """Stop the node, empty its disk directory, and start it again."""
    cluster.stop_nodes(index)
    for path in cluster.disk_paths[index].iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    cluster.start_nodes(index)
    wait_until(cluster.is_ready, 30)


def mount_small_drive(cluster, index, size):
    """Move the formatted disk of a stopped node to a tmpfs of the given size."""
    path = cluster.disk_paths[index]
    saved_path = path.rename(f"{path}.saved")
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "drive", path], check=True)
    cluster.mount_points.append(path)
    subprocess.run(["cp", "-a", f"{saved_path}/.", path], check=True)
    # The volume stands for the drive itself, so it must not count as a copy.
    for stamp_path in path.glob("shardwalk-index/created-*"):
        stamp_path.unlink()


def upload_parts(cluster, index, path, parts):
    """Run a multipart upload, and return the first response that failed or that of the completion."""
    response = send_request(cluster, index, "POST", path, query={"uploads": ""})
    if response.status != 200:
        return response
    upload_id, elements = re.search(rb"<UploadId>(.*?)<", response.body)[1].decode(), ""
    for number, part in enumerate(parts, 1):
        response = send_request(cluster, index, "PUT", path, part, {"uploadId": upload_id, "partNumber": number})
        if response.status != 200:
            return response
        elements += f"<Part><PartNumber>{number}</PartNumber><ETag>{response.headers['etag']}</ETag></Part>"
    document = f"<CompleteMultipartUpload>{elements}</CompleteMultipartUpload>".encode()
    response = send_request(cluster, index, "POST", path, document, {"uploadId": upload_id})
    return response._replace(status=503) if response.status == 200 and b"<Error>" in response.body else response
