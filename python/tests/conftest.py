"""Fixtures for real stores, which the Go test TestClientPythonPackage starts."""

import dataclasses
import json
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import boto3
import pytest

UNUSUAL_KEYS = [
    "a b+c%20", "%", "%2F", "+", " padded ", "<&>\"'", "&amp;", "&#13;", "]]>", "<Contents>", "<!--", "back\\slash", "line\nfeed", "carriage\rreturn",
    "both\r\n", "tab\t", "\x01\x1f\x7f", "\x85\u2028", "\ufeff", "\uffff", "é", "e\u0301", "日本語/😀", "\U0010ffff", "marker/", "/".join(["k" * 200] * 4),
]


@dataclasses.dataclass
class Store:
    name: str
    endpoint: str
    access_key: str
    secret_key: str
    bucket: str = "python"

    def create_client(self) -> Any:
        return self.create_session().client("s3", endpoint_url=self.endpoint)

    def create_session(self) -> boto3.Session:
        return boto3.Session(self.access_key, self.secret_key, region_name="us-east-1")


@pytest.fixture(scope="session", params=["shardwalk", "minio"])
def filled_store(request: pytest.FixtureRequest) -> Store:
    if "SHARDWALK_TEST_STORES" not in os.environ:
        pytest.skip("the stores are started by: go test -tags clients -run TestClientPythonPackage ./internal/testkit/e2e")
    store = Store(request.param, *json.loads(os.environ["SHARDWALK_TEST_STORES"])[request.param])
    client = store.create_client()
    if store.bucket not in [bucket["Name"] for bucket in client.list_buckets()["Buckets"]]:
        client.create_bucket(Bucket=store.bucket)
        keys = [f"unusual/{key}" for key in UNUSUAL_KEYS] + [f"p{index % 3}/{index:04}.{['bam', 'txt'][index % 2]}" for index in range(1010)]
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda key: client.put_object(Bucket=store.bucket, Key=key, Body=b"" if key.endswith("/") else key.encode()), keys))
    return store


@pytest.fixture
def store(filled_store: Store) -> Iterator[Store]:
    """A store whose endpoint and credentials are in the environment."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", filled_store.endpoint)
        patch.setenv("AWS_ACCESS_KEY_ID", filled_store.access_key)
        patch.setenv("AWS_SECRET_ACCESS_KEY", filled_store.secret_key)
        yield filled_store
