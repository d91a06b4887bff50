"""Packs the entries of a uniform page into one element, each of whose texts holds a whole column.

The XML parser then builds ten elements instead of thousands, but still decodes and validates every value.
"""

import re

SEPARATOR = "\ue000"
ROW_COUNT_ATTRIBUTE = "shardwalk-row-count"

_START_TAG, _END_TAG = b"<Contents>", b"</Contents>"
# Such an entry has no attribute, comment or CDATA section, and text only before an end tag.
_SIMPLE_ENTRY = re.compile(rb"(?:<\w+>|[^<]*</\w+>)+")
_TEXT = re.compile(rb"(?<=>)[^<]*(?=</)")


def pack_entries(body: bytes) -> bytes | None:
    """Return the page with one Contents element, or None unless all have the same tags and follow each other directly."""
    start, end = body.find(_START_TAG), body.rfind(_END_TAG) + len(_END_TAG)
    head, entries, tail = body[:start], body[start:end], body[end:]
    first_entry = entries[: entries.find(_END_TAG) + len(_END_TAG)]
    if start < 0 or first_entry.count(_START_TAG) != 1 or not _SIMPLE_ENTRY.fullmatch(first_entry):
        return None
    if b"<!" in head or ROW_COUNT_ATTRIBUTE.encode() in head + tail:  # A document type could define entities with markup.
        return None
    markup = _TEXT.split(first_entry)
    # For each entry, this has what precedes it and then its texts.
    fields = re.split(b"([^<]*)".join(map(re.escape, markup)), entries)
    stride = len(markup)
    if any(fields[::stride]):
        return None
    markup[0] = f'<Contents {ROW_COUNT_ATTRIBUTE}="{len(fields) // stride}">'.encode() + markup[0].removeprefix(_START_TAG)
    columns = [SEPARATOR.encode().join(fields[index::stride]) + markup[index] for index in range(1, stride)]
    return b"".join([head, markup[0], *columns, tail])
