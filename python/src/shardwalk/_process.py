"""Runs `shardwalk ls`, and presents its output as a file that cannot end early without an error."""

import atexit
import contextlib
import dataclasses
import io
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
import warnings
import weakref
from collections.abc import Iterator, Sequence
from datetime import datetime
from pathlib import Path
from typing import cast

ALREADY_READ_MESSAGE = "the reader has already been read, in whole or in part; call scan again, or keep the table of read_all"
_READER_EXIT_TIMEOUT_SECONDS = 2.0
_THREAD_DELAY_SECONDS = 0.25


class ScanError(Exception):
    """A listing could not be started or completed. The rows that were read are not all of it."""


@dataclasses.dataclass(frozen=True)
class ScanSummary:
    """Describes a complete listing."""

    object_count: int
    started_at: datetime
    """When the pass began, by the store's clock."""
    is_exact: bool
    """Whether the rows are the objects at one instant, apart from undecided keys."""
    reason: str | None
    """Why the rows are not exact."""
    changed_key_count: int
    """The number of keys that are known to have been written during the pass."""
    undecided_key_count: int
    """The number of those that were being written at its end. Each may have a row although it is gone."""


def _read_summary(scope_path: Path, has_applied_changes: bool) -> ScanSummary:
    """Read a scope record without loading its changes, which follow its first line, one a line."""
    with scope_path.open("rb") as lines:
        first_line = lines.readline().rstrip()
        record = json.loads(first_line + b"]}" if first_line.endswith(b"[") else first_line)
        undecided_key_count = sum(line.rstrip(b",\n").endswith(b',"undecided":true}') for line in lines)
    changed_key_count, reason = record.get("changed_keys", 0), record.get("reason")
    if changed_key_count and not has_applied_changes:
        reason = f"{changed_key_count} keys changed during the pass, and apply_changes is False"
    is_exact = record["exact"] and reason is None
    return ScanSummary(record["objects"], datetime.fromisoformat(record["started_at"]), is_exact, reason, changed_key_count, undecided_key_count)


def _release_process(process: subprocess.Popen[bytes], output: io.BufferedReader, directory: Path, owner_pid: int) -> None:
    if os.getpid() != owner_pid:  # A forked process must not end its parent's listing.
        return
    process.kill()
    process.wait()
    output.close()
    shutil.rmtree(directory, ignore_errors=True)


def _drain_pipe(pipe: "io.BufferedReader[io.FileIO]", content: bytearray) -> None:
    with pipe:
        content += pipe.raw.readall()  # The buffer's lock would stay held in a forked process.


class _BackgroundReaders:
    """Lets other threads stop reading before the interpreter exits.

    pyarrow reads ahead in its own threads, also after DuckDB has ended a query early. Python suspends
    forever a thread that needs the GIL during finalization, and pyarrow then waits forever for that thread.
    """

    def __init__(self) -> None:
        self.all_listings: weakref.WeakSet[ListingProcess] = weakref.WeakSet()
        self._listings: dict[int, weakref.ref[ListingProcess]] = {}
        self._last_read_time = -_READER_EXIT_TIMEOUT_SECONDS

    def record_read(self, listing: "ListingProcess", is_last: bool) -> None:
        if threading.get_ident() == threading.main_thread().ident:
            return
        self._last_read_time, key = time.monotonic(), id(listing)
        if is_last:
            self._listings.pop(key, None)
        else:
            self._listings[key] = weakref.ref(listing, lambda _: self._listings.pop(key, None))

    def stop_all(self) -> None:
        if listings := [listing for listing in self.all_listings if listing.summary is None]:
            while listings:
                listings.pop().close()
            time.sleep(_THREAD_DELAY_SECONDS)  # A thread may have been started, and not yet have called read.
        deadline = time.monotonic() + _READER_EXIT_TIMEOUT_SECONDS
        while self._listings and time.monotonic() < deadline:
            time.sleep(0.01)
        if time.monotonic() - self._last_read_time < _READER_EXIT_TIMEOUT_SECONDS:
            time.sleep(_THREAD_DELAY_SECONDS)  # A thread also needs the GIL to release what it has read.


_background_readers = _BackgroundReaders()
atexit.register(_background_readers.stop_all)


class ListingProcess:
    """The part of the file interface that pyarrow reads from. The process ends with `close`, garbage collection or the interpreter."""

    # pyarrow must keep calling `read`, which raises the error that names the cause.
    closed = False

    def __init__(self, program: str, location: str, flags: Sequence[str], apply_changes: bool) -> None:
        self.summary: ScanSummary | None = None
        self.offset = 0
        self._location, self._apply_changes = location, apply_changes
        self._failure: str | None = None
        # It is None while any thread may read, and 0 while none may.
        self._reading_thread_id: int | None = None
        self._directory = Path(tempfile.mkdtemp(prefix="shardwalk-scan-"))
        command = [program, "ls", "--format=arrow", f"--scope={self._directory / 'scope'}", f"--apply-changes={apply_changes}", *flags, "--", location]
        try:
            self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        except BaseException:
            shutil.rmtree(self._directory)
            raise
        self._output = cast(io.BufferedReader, self._process.stdout)
        self._release = weakref.finalize(self, _release_process, self._process, self._output, self._directory, os.getpid())
        # A file would lose the message that TMPDIR is full, and a pipe without a reader would block the program.
        self._error_output = bytearray()
        self._error_reader = threading.Thread(target=_drain_pipe, args=(self._process.stderr, self._error_output), daemon=True)
        self._error_reader.start()
        _background_readers.all_listings.add(self)

    @contextlib.contextmanager
    def read_exclusively(self) -> Iterator[None]:
        """Refuse every read outside such a block from now on. pyarrow's scanner passes by the methods of ScanReader."""
        self._reading_thread_id = threading.get_ident()
        try:
            yield
        finally:
            self._reading_thread_id = 0

    def read(self, byte_count: int) -> bytes:
        """Return the last bytes only after the program has succeeded, because Arrow takes the end of a file for the end of the stream."""
        if self._reading_thread_id not in (None, threading.get_ident()):
            raise ScanError(ALREADY_READ_MESSAGE)
        _background_readers.record_read(self, is_last=False)
        try:
            data = self._read_output(byte_count)
        except BaseException:
            _background_readers.record_read(self, is_last=True)
            raise
        _background_readers.record_read(self, is_last=self.summary is not None)
        return data

    def _read_output(self, byte_count: int) -> bytes:
        data = b""
        if self._failure is None and self.summary is None:
            try:
                data = self._output.read(byte_count)
                self.offset += len(data)
                if not self._output.peek(1):
                    self._finish_listing()
            except BaseException as error:  # After KeyboardInterrupt, for example, the position in the stream is lost.
                self._abort_listing(f"reading was interrupted by {error!r}")
                raise
        self.raise_failure()
        return data

    def raise_failure(self) -> None:
        if self._failure is not None:
            raise ScanError(f"the listing of {self._location} is incomplete: {self._failure}")

    def close(self) -> None:
        self._abort_listing("the reader was closed")

    def _abort_listing(self, cause: str) -> None:
        if self._failure is None and self.summary is None:
            self._failure = cause
        self._release()

    def _finish_listing(self) -> None:
        status, scope_path = self._process.wait(), self._directory / "scope"
        if self._failure is not None:
            return
        if status == 0 and scope_path.exists():
            self.summary = _read_summary(scope_path, self._apply_changes)
            self._release()
            if self._apply_changes and not self.summary.is_exact:
                warnings.warn(f"the listing of {self._location} is not exact: {self.summary.reason}", RuntimeWarning, stacklevel=1)
            return
        self._error_reader.join()
        message = self._error_output.decode(errors="replace").strip()
        if "unknown flag" in message:
            message += "; scan needs release 0.4.0 or later of the program"
        ending = f"was ended by signal {-status}" if status < 0 else f"exited with status {status} and no scope record"
        self._abort_listing(message or f"the program {ending}")
