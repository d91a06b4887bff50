"""Converts XML elements as botocore's parser does, but one column at a time.

botocore inspects the service model for every value. Here, entries with the same sequence of tags share that work.
"""

import collections
import re
from collections.abc import Callable, Iterable, Sequence
from datetime import datetime
from itertools import repeat
from typing import Any
from xml.etree.ElementTree import Element

from botocore.model import ListShape, Shape, StructureShape
from botocore.utils import parse_timestamp

from shardwalk._packing import ROW_COUNT_ATTRIBUTE, SEPARATOR

_NAMESPACE = re.compile("{.*}")
# datetime.fromisoformat and dateutil agree on these.
_UTC_TIMESTAMP = re.compile(r"[12]\d{3}-\d\d-\d\dT(?:[01]\d|2[0-3]):\d\d:\d\d(?:\.\d{1,6})?Z", re.ASCII)


class UnsupportedElementError(Exception):
    """An element has a form that only botocore's parser handles."""


def _get_element_name(name: str, shape: Shape) -> str:
    if isinstance(shape, ListShape) and "name" in shape.member.serialization:
        shape = shape.member
    return str(shape.serialization.get("name", name))


def _is_flattened_list(shape: Shape) -> bool:
    return isinstance(shape, ListShape) and bool(shape.serialization.get("flattened"))


def _index_names(tags: Iterable[str]) -> dict[str, list[int]]:
    """Return the indexes at which each name occurs, whatever its namespace."""
    indexes = collections.defaultdict(list)
    names: dict[str, str] = {}
    for index, tag in enumerate(tags):
        if tag not in names:
            names[tag] = _NAMESPACE.sub("", tag)
        indexes[names[tag]].append(index)
    return indexes


class ColumnParser:
    def __init__(self, timestamp_parser: Callable[[str], Any]) -> None:
        self._timestamp_parser = timestamp_parser

    def extract_lists(self, shape: StructureShape, root: Element, is_packed: bool) -> dict[str, list[Any]]:
        """Return the lists among the members of root, and replace each with one empty element, which keeps its position in the result."""
        children = list(root)
        indexes_by_name = _index_names([child.tag for child in children])
        packed_row_count = None
        if is_packed:
            entries = [children[index] for index in indexes_by_name["Contents"]]
            if len(entries) != 1 or ROW_COUNT_ATTRIBUTE not in entries[0].attrib:
                raise UnsupportedElementError("the packed element is not the only Contents element of the root")
            packed_row_count = int(entries[0].attrib[ROW_COUNT_ATTRIBUTE])
        lists = {}
        for name, member in shape.members.items():
            indexes = indexes_by_name.get(_get_element_name(name, member))
            if indexes and isinstance(member, ListShape) and _is_flattened_list(member):
                lists[name] = self._parse_column(member.member, [children[index] for index in indexes], packed_row_count if name == "Contents" else None)
                children[indexes[0]].clear()
                del indexes[1:]
        root[:] = [children[index] for indexes in indexes_by_name.values() for index in indexes]
        return lists

    def _parse_column(self, shape: Shape, elements: Sequence[Element], packed_row_count: int | None) -> list[Any]:
        """Return a value for each element, or packed_row_count values from a single packed element."""
        if isinstance(shape, StructureShape):
            if packed_row_count:
                return list(self._parse_uniform_structures(shape, [child.tag for child in elements[0]], elements, packed_row_count))
            return self._parse_structures(shape, elements)
        texts = [element.text or "" for element in elements]
        if packed_row_count and len(texts := texts[0].split(SEPARATOR)) != packed_row_count:
            raise UnsupportedElementError(f"a packed column has {len(texts)} values, expected {packed_row_count}")
        match shape.type_name:
            case "string":
                return texts
            case "integer" | "long":
                return list(map(int, texts))
            case "boolean":
                return [text == "true" for text in texts]
            case "timestamp":
                return self._parse_timestamps(texts)
        raise UnsupportedElementError(f"shape {shape.name} has type {shape.type_name}")

    def _parse_timestamps(self, texts: list[str]) -> list[Any]:
        if self._timestamp_parser is not parse_timestamp:
            return list(map(self._timestamp_parser, texts))
        # dateutil gives UTC the type tzlocal or tzutc, depending on the process's time zone.
        zone = parse_timestamp("2000-01-01T00:00:00Z").tzinfo
        values = {}
        for text in set(texts):
            if _UTC_TIMESTAMP.fullmatch(text):
                value = datetime.fromisoformat(text)
                values[text] = datetime.combine(value, value.time(), zone)
            else:
                values[text] = parse_timestamp(text)
        return [values[text] for text in texts]

    def _parse_structures(self, shape: StructureShape, elements: Sequence[Element]) -> list[Any]:
        indexes_by_tags = collections.defaultdict(list)
        for index, element in enumerate(elements):
            indexes_by_tags[tuple([child.tag for child in element[:]])].append(index)
        structures: list[Any] = [None] * len(elements)
        for tags, indexes in indexes_by_tags.items():
            for index, structure in zip(indexes, self._parse_uniform_structures(shape, tags, [elements[index] for index in indexes], None)):
                structures[index] = structure
        return structures

    def _parse_uniform_structures(
        self, shape: StructureShape, tags: Sequence[str], elements: Sequence[Element], packed_row_count: int | None
    ) -> Iterable[dict[str, Any]]:
        """Parse elements whose children have the given tags."""
        indexes_by_name = _index_names(tags)
        columns: dict[str, Iterable[Any]] = {}
        for name, member in shape.members.items():
            if member.serialization.keys() - {"name", "flattened", "timestampFormat"}:
                raise UnsupportedElementError(f"member {name} has the serialization {member.serialization}")
            child_columns = [[element[index] for element in elements] for index in indexes_by_name.get(_get_element_name(name, member), ())]
            if not child_columns:
                continue
            if isinstance(member, ListShape) and _is_flattened_list(member):
                columns[name] = map(list, zip(*[self._parse_column(member.member, children, packed_row_count) for children in child_columns]))
            elif len(child_columns) == 1:
                columns[name] = self._parse_column(member, child_columns[0], packed_row_count)
            else:
                raise UnsupportedElementError(f"member {name} occurs {len(child_columns)} times")
        if not columns:
            return [{} for _ in range(packed_row_count or len(elements))]
        return map(dict, map(zip, repeat(tuple(columns)), zip(*columns.values())))
