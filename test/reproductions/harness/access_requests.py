"""Access keys and raw requests, for the reproductions of access control."""

import http.client
import socket
import sys
import traceback

from harness.isolated_cluster import Response

VERSIONING_DOCUMENT = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


def run_reproduction(main):
    """main returns (has_bug, summary). Exit with 1 for the bug, 0 without it, and 2 after an exception."""
    try:
        has_bug, summary = main()
    except Exception as error:
        traceback.print_exc()
        print(f"INCONCLUSIVE: {error!r}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'promise held'}: {summary}")
    sys.exit(int(has_bug))


def require_status(response, expected_status=200):
    assert response.status == expected_status, f"status={response.status}, expected {expected_status}: {response.body[:300]!r}"
    return response


def open_socket(endpoint, timeout_seconds=30):
    host, port = endpoint.partition("://")[2].split(":")
    return socket.create_connection((host, int(port)), timeout_seconds)


def encode_request_header(method, target, headers):
    return (f"{method} {target} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers.items()) + "\r\n").encode()


def read_response(connection):
    """The status is 0 after a connection error or a timeout."""
    try:
        response = http.client.HTTPResponse(connection)
        response.begin()
        return Response(response.status, response.read(), response.headers)
    except (OSError, http.client.HTTPException) as error:
        return Response(0, repr(error).encode(), {})


def read_node_logs(cluster):
    return "".join((cluster.data_directory / node["name"] / "server.log").read_text() for node in cluster.info["nodes"])
