"""Lists a bucket as Arrow record batches."""

import contextlib
import os
import shutil
import threading
from collections.abc import Iterator, Sequence
from datetime import UTC, date, datetime, timedelta

import pyarrow.ipc

from shardwalk._process import ALREADY_READ_MESSAGE, ListingProcess, ScanError, ScanSummary

TimeBound = datetime | date | timedelta | str

_LIST_OPTIONS = ("endpoints", "include", "exclude")


class ScanReader(pyarrow.ipc.RecordBatchStreamReader):  # type: ignore[misc]
    """A `pyarrow.RecordBatchReader` with the columns key, size, etag and last_modified, in key order. It can be read once."""

    def __init__(self, process: ListingProcess) -> None:
        self._process = process
        self._consumer_lock = threading.Lock()
        # It is where the last call of read_next_batch has ended.
        self._batch_offset: int | None = None
        super().__init__(process)
        self._first_batch_offset = process.offset

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        # DuckDB exports a stream for the schema and one for each scan in a query, so the rows go to the first stream that is read.
        self._check_unread()
        return pyarrow.RecordBatchReader.from_batches(self.schema, self._generate_all_batches()).__arrow_c_stream__(requested_schema)

    def read_all(self) -> pyarrow.Table:
        """Read all batches. It raises `ScanError` if one has already been read."""
        self._acquire_rows()
        return super().read_all()

    def read_next_batch(self) -> pyarrow.RecordBatch:
        """Read one batch. It raises `ScanError` if another consumer has taken rows."""
        with self._acquire_batch():
            return super().read_next_batch()

    def read_next_batch_with_custom_metadata(self) -> object:
        """Like `read_next_batch`."""
        with self._acquire_batch():
            return super().read_next_batch_with_custom_metadata()

    @contextlib.contextmanager
    def _acquire_batch(self) -> Iterator[None]:
        """A scanner's thread reads on after its query has ended, so the rest of the rows are no one else's."""
        self._process.raise_failure()
        is_first = self._batch_offset is None and self._consumer_lock.acquire(blocking=False)
        if self._process.offset != (self._first_batch_offset if is_first else self._batch_offset):
            raise ScanError(ALREADY_READ_MESSAGE)
        try:
            yield
        finally:
            self._batch_offset = self._process.offset

    def _generate_all_batches(self) -> Iterator[pyarrow.RecordBatch]:
        self._acquire_rows()
        yield from iter(self._read_exported_batch, None)

    def _read_exported_batch(self) -> pyarrow.RecordBatch:
        with self._process.read_exclusively():
            return super().read_next_batch()

    def _acquire_rows(self) -> None:
        self._check_unread()
        if not self._consumer_lock.acquire(blocking=False):  # It is never released.
            raise ScanError(ALREADY_READ_MESSAGE)

    def _check_unread(self) -> None:
        """Refuse a second consumer, which would take some of the rows for all of them."""
        self._process.raise_failure()
        if self._process.offset != self._first_batch_offset:
            raise ScanError(ALREADY_READ_MESSAGE)

    @property
    def summary(self) -> ScanSummary:
        """The description of the listing. It raises `ScanError` unless the reader has been read to its end."""
        if self._process.summary is None:
            raise ScanError("summary exists only after the reader has been read to its end without an error")
        return self._process.summary

    def close(self) -> None:
        """End the program. If rows are unread, reading then raises `ScanError`."""
        self._process.close()


def scan(
    location: str,
    *,
    endpoints: str | Sequence[str] | None = None,
    profile: str | None = None,
    dev_directory: str | os.PathLike[str] | None = None,
    include: str | Sequence[str] | None = None,
    exclude: str | Sequence[str] | None = None,
    modified_since: TimeBound | None = None,
    modified_before: TimeBound | None = None,
    min_size: int | str | None = None,
    max_size: int | str | None = None,
    request_timeout: timedelta | str | None = None,
    concurrency: int | None = None,
    apply_changes: bool = True,
    program: str | os.PathLike[str] = "shardwalk",
) -> ScanReader:
    """List the objects under `location`, which is s3://BUCKET or s3://BUCKET/PREFIX, with the program `shardwalk`.

    The parameters from `endpoints` to `concurrency` are the flags of `shardwalk ls`. A timedelta as a time bound is an age.
    With `apply_changes`, the rows of an exact pass are the objects at its end. They wait in TMPDIR until then, and so does this call.
    Without it, each row is delivered as it is read, so an object that is renamed meanwhile can have both names or neither.

    This call, or reading from its result, raises `ScanError` if the listing is incomplete.
    """
    options = {
        "endpoints": endpoints, "profile": profile, "dev-dir": dev_directory, "include": include, "exclude": exclude,
        "modified-since": modified_since, "modified-before": modified_before, "min-size": min_size, "max-size": max_size,
        "request-timeout": request_timeout, "concurrency": concurrency,
    }
    # The program would take an empty value for the default, and so list another store or every key.
    for name, value in {"endpoints": endpoints, "profile": profile, "dev_directory": dev_directory, "include": include}.items():
        if value is not None and (not value or "" in _format_values(name, value)):
            raise ValueError(f"{name} {value!r} must not be empty; pass None for the default")
    # The program would take the Unix time 0 for an age.
    for name, bound in {"modified_since": modified_since, "modified_before": modified_before}.items():
        if not isinstance(bound, TimeBound | None):
            raise TypeError(f"{name} {bound!r} must be a datetime, a date, a timedelta or a string")
    if not isinstance(apply_changes, bool):
        raise TypeError(f"apply_changes {apply_changes!r} must be True or False")
    flags = [f"--{flag}={text}" for flag, value in options.items() for text in _format_values(flag.replace("-", "_"), value)]
    if (program_path := shutil.which(program)) is None:
        raise ScanError(f"the program {os.fspath(program)!r} was not found or is not executable; install Shardwalk in PATH, or pass its path as program")
    process = ListingProcess(os.fspath(program_path), location, flags, apply_changes)
    try:
        return ScanReader(process)
    except BaseException:
        process.close()
        raise


def _format_values(name: str, value: object) -> list[str]:
    """Return the value of each occurrence of a flag."""
    match value:
        case None:
            return []
        case str() | int():
            return [str(value)]
        case os.PathLike():
            return [os.fsdecode(value)]
        case datetime():
            if value.utcoffset() is None:
                raise ValueError(f"{name} {value.isoformat()} must have a time zone")
            return [value.astimezone(UTC).isoformat()]
        case date():
            return [value.isoformat()]
        case timedelta():
            return [f"{value.total_seconds():f}s"]
        case Sequence() if name in _LIST_OPTIONS and all(isinstance(item, str) for item in value):
            return list(value)
    raise TypeError(f"{name} {value!r} has the unsupported type {type(value).__name__}")
