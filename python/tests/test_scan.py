"""Tests scan with the real program and stores."""

import http.client
import http.server
import threading
from datetime import UTC, date, datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import duckdb
import polars
import pyarrow
import pytest
import shardwalk
from conftest import Store


def list_keys(location: str, **options: Any) -> list[str]:
    return list(shardwalk.scan(location, **options).read_all()["key"].to_pylist())


def test_rows_equal_those_of_boto3(store: Store) -> None:
    entries = store.create_client().get_paginator("list_objects_v2").paginate(Bucket=store.bucket).search("Contents")
    expected = [{"key": entry["Key"], "size": entry["Size"], "etag": entry["ETag"].strip('"'), "last_modified": entry["LastModified"]} for entry in entries]
    with shardwalk.scan(f"s3://{store.bucket}") as reader:
        assert isinstance(reader, pyarrow.RecordBatchReader)
        table = reader.read_all()
    table.validate(full=True)
    assert table.to_pylist() == expected
    assert reader.summary.object_count == len(expected)
    assert reader.summary.is_exact == (store.name == "shardwalk") == (reader.summary.reason is None)


def test_pass_that_is_not_exact_warns(store: Store, recwarn: pytest.WarningsRecorder) -> None:
    list_keys(f"s3://{store.bucket}/p")
    assert any("is not exact" in str(warning.message) for warning in recwarn) == (store.name != "shardwalk")


def test_each_library_reads_all_rows(store: Store) -> None:
    location = f"s3://{store.bucket}/p"
    assert len(shardwalk.scan(location).read_pandas()) == 1010
    assert polars.DataFrame(shardwalk.scan(location))["size"].sum() == 11110
    objects = shardwalk.scan(location)
    assert duckdb.sql("SELECT count(*), sum(size) FROM objects").fetchall() == [(1010, 11110)]
    assert objects.summary.object_count == 1010


def test_empty_listing_has_the_schema(store: Store) -> None:
    reader = shardwalk.scan(f"s3://{store.bucket}/absent")
    table = reader.read_all()
    assert (table.num_rows, table.column_names, reader.summary.object_count) == (0, ["key", "size", "etag", "last_modified"], 0)
    assert polars.from_arrow(shardwalk.scan(f"s3://{store.bucket}/absent")).shape == (0, 4)


def test_filters(store: Store) -> None:
    location = f"s3://{store.bucket}"
    assert list_keys(location, include="000[0-2].*") == ["p0/0000.bam", "p1/0001.txt", "p2/0002.bam"]
    assert list_keys(location, include=["{0000,0001}.*", "0002.*"], exclude="*.txt") == ["p0/0000.bam", "p2/0002.bam"]
    assert list_keys(location, max_size=0) == ["unusual/marker/"]
    assert len(list_keys(location, min_size="0.5KiB", concurrency=2, request_timeout=timedelta(minutes=1))) == 1
    for bound in (timedelta(days=1), "24h", date(2001, 1, 1), datetime.now(UTC).astimezone(timezone(timedelta(hours=9))) - timedelta(hours=2)):
        assert list_keys(location, modified_before=bound) == []
        assert len(list_keys(location + "/p", modified_since=bound)) == 1010


def test_endpoints_and_profile(store: Store, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "credentials").write_text(f"[billing]\naws_access_key_id = {store.access_key}\naws_secret_access_key = {store.secret_key}\n")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "credentials"))
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    monkeypatch.delenv("AWS_ENDPOINT_URL")
    assert list_keys(f"s3://{store.bucket}/p0/0000", endpoints=[store.endpoint] * 2, profile="billing") == ["p0/0000.bam"]
    with pytest.raises(shardwalk.ScanError, match="SignatureDoesNotMatch"):
        shardwalk.scan(f"s3://{store.bucket}", endpoints=store.endpoint)


@pytest.mark.parametrize(("location", "message"), [("s3://absent", "NoSuchBucket"), ("--help", "must have the form")])
@pytest.mark.usefixtures("store")
def test_error_of_the_program_is_raised(location: str, message: str) -> None:
    with pytest.raises(shardwalk.ScanError, match=message):
        shardwalk.scan(location)


@pytest.mark.parametrize("filled_store", ["shardwalk"], indirect=True)
@pytest.mark.parametrize(("options", "expected"), [({}, ["a", "m"]), ({"apply_changes": False}, ["m", "z"])])
def test_rename_during_the_pass(store: Store, options: dict[str, Any], expected: list[str]) -> None:
    client, bucket = store.create_client(), f"rename-{len(options)}"
    client.create_bucket(Bucket=bucket)
    for key in ("m", "z"):
        client.put_object(Bucket=bucket, Key=key)

    class RenamingProxy(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            connection = http.client.HTTPConnection(store.endpoint.removeprefix("http://"))
            connection.request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))), dict(self.headers))
            response = connection.getresponse()
            body = response.read()
            connection.close()
            if "=block&" in self.path + "&":
                client.put_object(Bucket=bucket, Key="a")
                client.delete_object(Bucket=bucket, Key="z")
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), RenamingProxy) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            reader = shardwalk.scan(f"s3://{bucket}", endpoints=f"http://127.0.0.1:{proxy.server_port}", **options)
            assert reader.read_all()["key"].to_pylist() == expected
        finally:
            proxy.shutdown()
    assert (reader.summary.is_exact, reader.summary.changed_key_count) == (not options, 2)
