"""Compares an accelerated client with a stock one. Results are compared by repr, which includes order, types and time zones."""

import io
import random
import re
import time
import urllib.parse
from collections.abc import Callable, Iterator
from typing import Any

import boto3
import botocore.session
import pytest
import shardwalk
import urllib3
from botocore.awsrequest import AWSResponse
from botocore.config import Config
from botocore.parsers import RestXMLParser
from conftest import UNUSUAL_KEYS, Store
from shardwalk._packing import SEPARATOR, pack_entries

OPERATIONS = ["list_objects_v2", "list_objects", "list_object_versions"]
NAMESPACE = ' xmlns="http://s3.amazonaws.com/doc/2006-03-01/"'
ENTRY = '<Contents><Key>a</Key><LastModified>2027-01-31T02:00:07.000Z</LastModified><ETag>"e"</ETag><Size>1</Size></Contents>'
TIMESTAMPS = [
    "2027-01-31T02:00:07Z", "2027-01-31T02:00:07.1Z", "2027-07-31T02:00:07.123456789Z", "2027-01-31T02:00:07+01:00", "2027-01-31T02:00:07",
    "0001-01-01T00:00:00Z", "0099-01-01T00:00:00.000Z", "Sun, 31 Jan 2027 02:00:07 GMT", "1800000000", " 2027-01-31T02:00:07Z ",
]
INVALID_VALUES = ["", "x", "2027-02-30T00:00:00.000Z", "2027-01-31T24:00:00Z", "2027-01-31T23:59:60Z", "1.5", "&#0;", "&nbsp;", "\x01", "<", "\udcff"]
MARKUP = ["<!-- <Contents> -->", "<?target data?>", "\n  ", "\r\n", "text", "<Unknown/>", f"<Unknown>{ENTRY}</Unknown>", f"<![CDATA[{ENTRY}]]>"]


def describe_call(call: Callable[[], dict[str, Any]]) -> str:
    try:
        description = repr(call())
    except Exception as error:
        description = repr((type(error), str(error), getattr(error, "response", None)))
    return re.sub(" at 0x[0-9a-f]+>", ">", description)  # botocore leaves repeated values as Element objects.


class ClientPair:
    """A stock and an accelerated client of one session, which get their responses without a network."""

    def __init__(self, **parser_defaults: Any) -> None:
        session = botocore.session.get_session()
        session.get_component("response_parser_factory").set_parser_defaults(**parser_defaults)
        self.session = boto3.Session("access", "secret", region_name="us-east-1", botocore_session=session)
        self.accelerated, self.stock = shardwalk.accelerate(self.create_client()), self.create_client()
        self.status, self.body = 200, b""

    def create_client(self) -> Any:
        client = self.session.client("s3", endpoint_url="http://127.0.0.1:1", config=Config(retries={"total_max_attempts": 1}))
        client.meta.events.register("before-send", self.create_response)
        return client

    def create_response(self, **_: object) -> Any:
        headers: Any = {"x-amz-request-charged": "requester", "x-amz-request-id": "id"}
        return AWSResponse("", self.status, headers, urllib3.HTTPResponse(io.BytesIO(self.body), preload_content=False))

    def assert_equal_results(self, body: str, operation: str = "list_objects_v2", status: int = 200, **parameters: str) -> str:
        self.status, self.body = status, body.encode(errors="surrogateescape")
        expected, actual = (describe_call(lambda: getattr(client, operation)(Bucket="bucket", **parameters)) for client in (self.stock, self.accelerated))
        assert actual == expected, body
        return actual


@pytest.fixture(scope="module")
def clients() -> ClientPair:
    return ClientPair()


@pytest.fixture
def parsed_shapes(monkeypatch: pytest.MonkeyPatch) -> list[str]:
    """The names of the shapes that botocore's own parser handles."""
    names: list[str] = []
    parse_shape = getattr(RestXMLParser, "_parse_shape")

    def record_shape(parser: RestXMLParser, shape: Any, node: Any) -> Any:
        names.append(shape.name)
        return parse_shape(parser, shape, node)

    monkeypatch.setattr(RestXMLParser, "_parse_shape", record_shape)
    return names


class PageGenerator:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.fault_rate = self.random.choice([0, 0, 0, 0.02])
        self.is_url_encoded = self.random.random() < 0.5

    def generate_text(self) -> str:
        text = "".join(self.random.choices(UNUSUAL_KEYS[:-1], k=self.random.randrange(3)))
        if self.is_url_encoded:
            return self.random.choice([urllib.parse.quote, urllib.parse.quote_plus])(text) + self.random.choice(["", "", "%FF", "%"])
        text = text.translate(dict.fromkeys([0x01, 0x1F, 0xFFFF]))
        if self.random.random() < 0.2 and "]]>" not in text:
            return f"<![CDATA[{text}]]>"
        return "".join(f"&#{ord(character)};" if character in "<>&" or self.random.random() < 0.3 else character for character in text)

    def generate_element(self, name: str, content: str) -> str:
        if self.random.random() < self.fault_rate:
            content = self.random.choice(INVALID_VALUES)
        elif self.random.random() < 0.03:
            content += self.random.choice(MARKUP[:2] + MARKUP[5:7])
        attributes = self.random.choices(["", " ", ' a="&lt;"', ' xmlns="urn:other"', ' xmlns=""'], [40, 1, 1, 1, 1])[0]
        return f"<{name}{attributes}>{content}</{name}>" * (2 if self.random.random() < self.fault_rate else 1)

    def join_elements(self, elements: list[str]) -> str:
        if self.random.random() < 0.2:
            elements = elements + self.random.choices(MARKUP, k=2)
            self.random.shuffle(elements)
        return "".join(elements)

    def generate_members(self, **contents: str) -> list[str]:
        return [self.generate_element(name, content) for name, content in contents.items() if self.random.random() < (0.99 if name == "Key" else 0.8)]

    def generate_timestamp(self) -> str:
        if self.random.random() < 0.2:
            return self.random.choice(TIMESTAMPS)
        return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(self.random.randrange(2**32))) + f".{self.random.randrange(1000):03}Z"

    def generate_entry(self) -> str:
        choose = self.random.choice
        if self.random.random() < 0.1:
            return self.generate_element("CommonPrefixes", self.generate_element("Prefix", self.generate_text()))
        members = self.generate_members(
            Key=self.generate_text(), LastModified=self.generate_timestamp(), ETag=choose(['"a"', "&quot;b-2&quot;", "&#34;c&#34;", ""]),
            Size=choose(["0", " 7 ", "+1_0", str(2**70)]), StorageClass="STANDARD", ChecksumType="FULL_OBJECT", VersionId="null", IsLatest=choose(["true", "True", ""]),
            Owner=self.join_elements(self.generate_members(ID="id", DisplayName=self.generate_text())),
            RestoreStatus=self.join_elements(self.generate_members(IsRestoreInProgress="true", RestoreExpiryDate=self.generate_timestamp())),
        )
        members += [self.generate_element("ChecksumAlgorithm", name) for name in self.random.sample(["CRC32", "SHA256"], self.random.randrange(3))]
        return self.generate_element(choose(["Contents", "Contents", "Version", "DeleteMarker"]), self.join_elements(members))

    def generate_uniform_page(self) -> str:
        """Return a page whose entries have the same tags, at times with a fragment inserted at any offset."""
        template = "".join(self.random.sample([
            "<Key>{text}</Key>", "<LastModified>{time}</LastModified>", "<Size>{size}</Size>", "<ETag>&#34;{size}&quot;</ETag>", "<Unknown>{text}</Unknown>",
            "<Owner><ID>{size}</ID><DisplayName>{text}</DisplayName></Owner>", "<RestoreStatus></RestoreStatus>", "<StorageClass><A>a</A></StorageClass>",
            "<ChecksumAlgorithm>{size}</ChecksumAlgorithm>", "<ChecksumAlgorithm>{text}</ChecksumAlgorithm>",
        ], self.random.randrange(8)))
        entries = "".join(
            "<Contents>" + template.format(text=self.generate_text(), time=self.generate_timestamp(), size=self.random.randrange(99)) + "</Contents>"
            for _ in range(self.random.randrange(1, 5))
        )
        page = f"<R{NAMESPACE}><Name>bucket</Name>{entries}<CommonPrefixes><Prefix>{SEPARATOR}</Prefix></CommonPrefixes></R>"
        offset = self.random.choice([self.random.randrange(len(page)), *(match.end() for match in re.finditer(">", page))])
        fragments = [*INVALID_VALUES, *MARKUP, SEPARATOR, f"&#{ord(SEPARATOR)};", "&amp", ">", "]]>", "\r", "<Contents>", "</Contents>", "<Contents/>", ENTRY]
        return page[:offset] + self.random.choice(["", self.random.choice(fragments)]) + page[offset:]

    def generate_page(self) -> str:
        members = self.generate_members(
            Name="bucket", Prefix=self.generate_text(), NextMarker=self.generate_text(), NextContinuationToken=self.generate_text(),
            IsTruncated="true", KeyCount="3", EncodingType="url" if self.is_url_encoded else "",
        )
        content = self.join_elements(members + [self.generate_entry() for _ in range(self.random.randrange(8))])
        declaration = self.random.choice(["", "\ufeff", '<?xml version="1.0" encoding="UTF-8"?>\n', '<?xml version="1.0" encoding="ISO-8859-1"?>'])
        page = f"{declaration}<ListBucketResult{self.random.choice(['', NAMESPACE])}>{content}</ListBucketResult>"
        return page[: self.random.randrange(len(page))] if self.random.random() < self.fault_rate else page


@pytest.mark.parametrize("operation", OPERATIONS)
def test_random_pages(clients: ClientPair, operation: str) -> None:
    success_count = 0
    for seed in range(400):
        parameters = {"EncodingType": "url"} if seed % 5 == 0 else {}
        success_count += clients.assert_equal_results(PageGenerator(seed).generate_page(), operation, 200, **parameters).startswith("{")
    assert 200 < success_count < 400


def test_random_uniform_pages(clients: ClientPair) -> None:
    packed_count = 0
    for seed in range(1500):
        page = PageGenerator(seed).generate_uniform_page()
        clients.assert_equal_results(page)
        packed_count += pack_entries(clients.body) is not None
    assert 500 < packed_count < 1500


@pytest.mark.parametrize("status", [200, 204, 404, 503])
@pytest.mark.parametrize("body", [
    "", " ", "<html><body>gateway</body></html>", "<Error><Code>NoSuchBucket</Code><Message>a&#13;b</Message></Error>", f"<Error>{ENTRY}</Error>",
    f"<Error{NAMESPACE}>{ENTRY}</Error>", f"<R>{ENTRY}", f"<R>{ENTRY}</R><R/>", f"<R>{ENTRY}<MaxKeys>x</MaxKeys></R>", "<R><Contents/><Contents/></R>",
    f"<R><Prefix>a&#13;\r\n</Prefix>{ENTRY}</R>", f'<!DOCTYPE R [<!ENTITY e "{ENTRY.replace(chr(34), "")}">]><R>&e;&e;</R>',
    f"<R><A>{ENTRY * 2}</A></R>", f"<R><Contents /><?a {ENTRY * 2}?></R>", f"<R><!--{ENTRY * 2}--></R>", f"<R>{('<Contents>' + ENTRY) * 2}</Contents></R>",
    '<R><Contents shardwalk-row-count="2"><Owner/></Contents></R>', f"<Contents>{ENTRY * 2}</Contents>", ENTRY * 2, ENTRY, "<R></Contents><Contents></R>",
    '<s:R xmlns:s="urn:s"><s:Contents><s:Key>a</s:Key></s:Contents><Contents><Key>b</Key></Contents></s:R>',
])
def test_errors_and_unusual_documents(clients: ClientPair, body: str, status: int) -> None:
    clients.assert_equal_results(body, status=status)


@pytest.fixture(params=["UTC", "UTC+3", "CET-1CEST", "GMT0BST"])
def time_zone(request: pytest.FixtureRequest) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", request.param)
        time.tzset()
        yield
    time.tzset()


@pytest.mark.usefixtures("time_zone")
def test_timestamps_in_each_time_zone(clients: ClientPair) -> None:
    for timestamp in TIMESTAMPS + INVALID_VALUES:
        clients.assert_equal_results(f"<R><Contents><LastModified>{timestamp}</LastModified></Contents></R>")


def test_timestamp_parser_of_the_session_applies() -> None:
    assert "'LastModified': '2027-01-31t02" in ClientPair(timestamp_parser=str.lower).assert_equal_results(f"<R>{ENTRY}</R>")


def test_only_listings_of_the_client_bypass_botocore(clients: ClientPair, parsed_shapes: list[str]) -> None:
    clients.status, clients.body = 200, f"<R>{ENTRY * 3}<Upload><Key>a</Key></Upload></R>".encode()
    assert shardwalk.accelerate(clients.accelerated) is clients.accelerated
    assert len(clients.accelerated.list_objects_v2(Bucket="bucket")["Contents"]) == 3
    assert parsed_shapes.count("ObjectKey") == 0
    clients.accelerated.list_multipart_uploads(Bucket="bucket")
    assert parsed_shapes.count("ObjectKey") == 1
    clients.create_client().list_objects_v2(Bucket="bucket")
    assert parsed_shapes.count("ObjectKey") == 4


def test_entries_share_no_mutable_value(clients: ClientPair) -> None:
    clients.status, clients.body = 200, b"<R>" + b"<Contents><Owner/><ChecksumAlgorithm>CRC32</ChecksumAlgorithm></Contents>" * 2 + b"</R>"
    first, second = clients.accelerated.list_objects_v2(Bucket="bucket")["Contents"]
    assert first["Owner"] is not second["Owner"] and first["ChecksumAlgorithm"] is not second["ChecksumAlgorithm"]


def test_other_arguments_are_refused(clients: ClientPair) -> None:
    resource: Any = clients.session.resource("s3")
    with pytest.raises(TypeError, match="resource.meta.client"):
        shardwalk.accelerate(resource)
    with pytest.raises(ValueError, match="'sts'"):
        shardwalk.accelerate(clients.session.client("sts"))


@pytest.mark.parametrize("operation", OPERATIONS)
@pytest.mark.parametrize("parameters", [{}, {"Prefix": "unusual/", "Delimiter": "/"}, {"Prefix": "unusual/", "EncodingType": "url"}])
def test_paginators_on_a_store(store: Store, operation: str, parameters: dict[str, Any], parsed_shapes: list[str]) -> None:
    def list_pages(client: Any) -> list[dict[str, Any]]:
        owner = {"FetchOwner": True} if operation == "list_objects_v2" else {}
        pages = client.get_paginator(operation).paginate(Bucket=store.bucket, **parameters, **owner)
        # These differ between any two passes.
        return [{name: value for name, value in page.items() if name != "ResponseMetadata" and not name.endswith(("Token", "Marker"))} for page in pages]

    actual = list_pages(shardwalk.accelerate(store.create_client()))
    assert "Size" not in parsed_shapes
    assert repr(actual) == repr(list_pages(store.create_client()))
    assert parsed_shapes.count("Size") > 20


def test_resource_on_a_store(store: Store, parsed_shapes: list[str]) -> None:
    resource = store.create_session().resource("s3", endpoint_url=store.endpoint)
    shardwalk.accelerate(resource.meta.client)
    actual = {summary.key for summary in resource.Bucket(store.bucket).objects.filter(Prefix="unusual/")}
    assert actual == {f"unusual/{key}" for key in UNUSUAL_KEYS}
    assert "Size" not in parsed_shapes
