"""Connects the column parser to the events of a botocore client."""

import functools
from typing import Any, TypeVar
from xml.etree import ElementTree

from botocore.client import BaseClient
from botocore.model import OperationModel

from shardwalk._columns import ColumnParser
from shardwalk._packing import pack_entries

_OPERATIONS = ("ListObjects", "ListObjectsV2", "ListObjectVersions")

ClientT = TypeVar("ClientT", bound=BaseClient)


def accelerate(client: ClientT) -> ClientT:
    """Make the object listings of a boto3 S3 client fast, with equal results, and return the client.

    It applies to ListObjectsV2, ListObjects and ListObjectVersions, also in paginators and resources. A second call has no effect.
    """
    if not isinstance(client, BaseClient):
        raise TypeError(f"client must be a boto3 client, such as resource.meta.client, not {type(client).__name__}")
    if (service_name := client.meta.service_model.service_name) != "s3":
        raise ValueError(f"client must be for the service 's3', not {service_name!r}")
    # botocore has no public access to the timestamp parser that a session has configured.
    parser_factory = client._endpoint._response_parser_factory  # type: ignore[attr-defined]
    for operation in _OPERATIONS:
        # The wildcard puts the handler before botocore's check for an error in a 200 response, which parses the body too.
        client.meta.events.register(f"before-parse.*.{operation}", functools.partial(_extract_entries, parser_factory), unique_id=f"shardwalk-{operation}")
    return client


def _extract_entries(
    parser_factory: Any, operation_model: OperationModel, response_dict: dict[str, Any], customized_response_dict: dict[str, Any], **_: object
) -> None:
    """Parse the lists of a page, and leave the rest of it to botocore. A page that fails to parse stays whole."""
    if response_dict["status_code"] != 200 or operation_model.output_shape is None:
        return
    parser = ColumnParser(parser_factory.create_parser("rest-xml")._timestamp_parser)
    body = response_dict["body"]
    for document in filter(None, [pack_entries(body), body]):
        try:
            root = ElementTree.fromstring(document, ElementTree.XMLParser(encoding="utf-8"))
            if root.tag == "Error":
                return
            lists = parser.extract_lists(operation_model.output_shape, root, is_packed=document is not body)
            # ElementTree writes a carriage return literally, which the next parser would turn into a line feed.
            response_dict["body"] = ElementTree.tostring(root, encoding="utf-8").replace(b"\r", b"&#13;")
        except Exception:  # After the last attempt, botocore raises its own error, or returns its own result.
            continue
        customized_response_dict.update(lists)
        return
