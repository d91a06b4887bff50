"""Multipart uploads for an isolated_cluster.Cluster."""

import re


def start_upload(cluster, path, *bodies):
    """Create an upload with one part for each body. Return the query and the document of its completion."""
    endpoint = cluster.endpoints[0]
    created = cluster.send_request(endpoint, "POST", path, {"uploads": ""})
    assert created.status == 200, created
    query, parts = {"uploadId": re.search(rb"<UploadId>(\w+)", created.body)[1].decode()}, ""
    for number, body in enumerate(bodies, 1):
        response = cluster.send_request(endpoint, "PUT", path, {**query, "partNumber": number}, body=body)
        assert response.status == 200, response
        parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{response.headers['ETag']}</ETag></Part>"
    return query, f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()
