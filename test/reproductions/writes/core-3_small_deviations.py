"""Four wrong answers that need no fault. --control sends the same requests without each trigger."""

import re
import time

from harness.installed_cluster import Cluster, run_scenario


def send_successful_request(cluster, *arguments, **options):
    response = cluster.send_request(0, *arguments, **options)
    assert response.status in (200, 206), response
    return response


def start_upload(cluster, path, part_headers=None, part_body=b""):
    """Upload one part. Return the query and the body of the completion."""
    created = send_successful_request(cluster, "POST", path, {"uploads": ""}, {"x-amz-checksum-algorithm": "CRC32"})
    query = {"uploadId": re.search(rb"<UploadId>(\w+)", created.body)[1]}
    part = send_successful_request(cluster, "PUT", path, {**query, "partNumber": 1}, part_headers, part_body)
    etag = part.headers["ETag"] or re.search(rb"[0-9a-f]{32}", part.body)[0].decode()
    part_element = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    return query, f"<CompleteMultipartUpload>{part_element}</CompleteMultipartUpload>".encode()


def check_surrogate_references(cluster, is_control):
    named_path, other_path = "/data/s\U0001f600", "/data/s\ufffd\ufffd"
    for path in (named_path, other_path):
        send_successful_request(cluster, "PUT", path, body=b"content")
    key = "s&#128512;" if is_control else "s&#55357;&#56832;"
    document = f"<Delete><Object><Key>{key}</Key></Object></Delete>"
    cluster.send_request(0, "POST", "/data", {"delete": ""}, body=document.encode())
    return cluster.send_request(0, "HEAD", other_path).status == 404


def check_repeat_with_wrong_claims(cluster, is_control):
    query, document = start_upload(cluster, "/data/repeat", part_body=b"content")
    send_successful_request(cluster, "POST", "/data/repeat", query, body=document)
    if is_control:
        query, document = start_upload(cluster, "/data/repeat", part_body=b"content")
    headers = {"x-amz-checksum-crc32": "AAAAAQ==", "x-amz-mp-object-size": "99"}
    return cluster.send_request(0, "POST", "/data/repeat", query, headers, document).status == 200


def check_conflict_without_change(cluster, is_control):
    path = "/data/copy"
    query, document = start_upload(cluster, path, part_body=b"content")
    send_successful_request(cluster, "POST", path, query, body=document)
    query, document = start_upload(cluster, path, part_headers={"x-amz-copy-source": path})
    if not is_control:
        headers = {"x-amz-copy-source": path, "x-amz-metadata-directive": "REPLACE"}
        send_successful_request(cluster, "PUT", path, headers=headers)
    return cluster.send_request(0, "POST", path, query, body=document).status == 409


def check_range_of_other_version(cluster, is_control):
    time.sleep(1 - time.time() % 1)
    send_successful_request(cluster, "PUT", "/data/range", body=b"old old")
    modified = send_successful_request(cluster, "HEAD", "/data/range").headers["Last-Modified"]
    time.sleep(1.1 if is_control else 0)
    send_successful_request(cluster, "PUT", "/data/range", body=b"new new")
    headers = {"range": "bytes=4-", "if-range": modified}
    return send_successful_request(cluster, "GET", "/data/range", headers=headers).status == 206


def check_deviations(is_control):
    checks = (
        check_surrogate_references,
        check_repeat_with_wrong_claims,
        check_conflict_without_change,
        check_range_of_other_version,
    )
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_service()
        violations = [check.__name__ for check in checks if check(cluster, is_control)]
    print(f"{violations=}")
    return bool(violations)


run_scenario(check_deviations)
