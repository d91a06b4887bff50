"""Tests failures and the lifetime of the child process, with a substitute for the program."""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

import duckdb
import pandas
import polars
import pyarrow
import pyarrow.dataset
import pytest
import shardwalk

END_MARKER_BYTES = 8
BATCH = pyarrow.record_batch({"key": [f"{index:05}" for index in range(20000)], "size": range(20000)})
SCOPE = {"objects": 60000, "started_at": "2027-01-31T02:00:00Z", "exact": True}
CONSUMERS: dict[str, Callable[[Any], int]] = {
    "iteration": lambda reader: sum(map(len, reader)),
    "pyarrow": lambda reader: len(reader.read_all()),
    "dataset": lambda reader: len(pyarrow.dataset.Scanner.from_batches(reader).to_table()),
    "pandas": lambda reader: len(reader.read_pandas()),
    "pandas stream": lambda reader: len(pandas.DataFrame.from_arrow(reader)),
    "polars": lambda reader: len(polars.DataFrame(reader)),
    "polars from_arrow": lambda reader: len(polars.from_arrow(reader)),
    "duckdb": lambda reader: int(duckdb.connect().sql("SELECT count(*) FROM reader").fetchall()[0][0]),
    "duckdb capsule": lambda reader: len(duckdb.connect().from_arrow(reader.__arrow_c_stream__()).fetchall()),
    "duckdb from_arrow": lambda reader: len(duckdb.connect().from_arrow(reader).fetchall()),
}

EXIT_DURING_BACKGROUND_READ = """
import threading, time, pyarrow.dataset
is_reading = threading.Event()
def delay_last_read(*_):
    is_reading.set()
    while threading.main_thread().is_alive():
        time.sleep(0.01)
    time.sleep(0.2)
shardwalk._process._read_summary = delay_last_read
batches = pyarrow.dataset.Scanner.from_batches(reader).to_reader()
batches.read_next_batch()
is_reading.wait()
"""

# A scanner's thread may not have made its first read yet, so the exit handler must wait although it has seen no read.
EXIT_BEFORE_BACKGROUND_READ = """
import atexit, os, time
is_waiting = False
def record_wait(_):
    global is_waiting
    is_waiting = True
time.sleep = record_wait
atexit._run_exitfuncs()
os._exit(0 if is_waiting else 1)
"""


class FakeProgram:
    def __init__(self, directory: Path) -> None:
        self.directory, self.path = directory, directory / "program"
        with pyarrow.ipc.new_stream(str(directory / "stream"), BATCH.schema) as writer:
            for _ in range(3):
                writer.write_batch(BATCH)
        (directory / "scope").write_text(json.dumps(SCOPE))

    def write_script(self, omitted_byte_count: int = 0, ending: str = 'cp scope "${3#--scope=}"') -> Path:
        byte_count = max(0, (self.directory / "stream").stat().st_size - omitted_byte_count)
        self.path.write_text(f"#!/bin/sh\ncd '{self.directory}'\necho $$ > pid\nhead -c {byte_count} stream\n{ending}\n")
        self.path.chmod(0o755)
        return self.path

    def assert_ended(self) -> None:
        with pytest.raises(ProcessLookupError):
            os.kill(int((self.directory / "pid").read_text()), 0)
        assert list(self.directory.glob("shardwalk-scan-*")) == []


@pytest.fixture
def program(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[FakeProgram]:
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    yield FakeProgram(tmp_path)


@pytest.mark.parametrize("consumer", CONSUMERS)
def test_complete_listing_is_read_once(program: FakeProgram, consumer: str) -> None:
    reader = shardwalk.scan("s3://bucket", program=program.write_script())
    assert CONSUMERS[consumer](reader) == reader.summary.object_count == 60000
    program.assert_ended()
    if consumer in ("iteration", "polars from_arrow"):  # These only ask for the next batch.
        assert list(reader) == []
        return
    for read_again in (list,) if consumer == "dataset" else (list, CONSUMERS[consumer]):
        with pytest.raises(Exception, match="already been read"):
            read_again(reader)


def test_rows_after_the_head_of_a_scanner_are_not_iterated(program: FakeProgram) -> None:
    with shardwalk.scan("s3://bucket", program=program.write_script()) as reader:
        assert len(pyarrow.dataset.Scanner.from_batches(reader).head(5)) == 5
        with pytest.raises(shardwalk.ScanError, match="already been read"):
            list(reader)


def test_rows_of_an_exported_stream_are_not_iterated(program: FakeProgram) -> None:
    with shardwalk.scan("s3://bucket", program=program.write_script()) as reader:
        exported = pyarrow.RecordBatchReader.from_stream(reader)
        row_count = len(exported.read_next_batch())
        for read_again in (*CONSUMERS.values(), shardwalk.ScanReader.read_next_batch_with_custom_metadata):
            with pytest.raises(Exception, match="already been read"):
                read_again(reader)
        assert row_count + len(exported.read_all()) == 60000


@pytest.mark.parametrize("consumer", ["pyarrow", "pandas", "pandas stream", "polars", "duckdb", "duckdb capsule"])
def test_partly_read_listing_is_refused(program: FakeProgram, consumer: str) -> None:
    with shardwalk.scan("s3://bucket", program=program.write_script()) as reader:
        reader.read_next_batch()
        with pytest.raises(Exception, match="already been read"):
            CONSUMERS[consumer](reader)


def test_only_one_exported_stream_gets_rows(program: FakeProgram) -> None:
    reader = shardwalk.scan("s3://bucket", program=program.write_script())
    unused, first, second, third = (pyarrow.RecordBatchReader.from_stream(reader) for _ in range(4))
    unused.close()
    row_count = len(first.read_next_batch())
    with pytest.raises(Exception, match="already been read"):
        second.read_next_batch()
    assert row_count + len(first.read_all()) == 60000
    with pytest.raises(Exception, match="already been read"):
        third.read_all()


def test_query_with_two_scans_raises(program: FakeProgram) -> None:
    with shardwalk.scan("s3://bucket", program=program.write_script()) as reader, pytest.raises(duckdb.Error, match="already been read"):
        duckdb.connect().register("objects", reader).execute("FROM objects WHERE key < '1' UNION ALL FROM objects WHERE key >= '1'").fetchall()


@pytest.mark.parametrize("ending", ["ulimit -f 0", "printf %0200000d 0 >&2"], ids=["no space for files", "longer than the pipe's buffer"])
def test_message_of_the_program_is_kept(program: FakeProgram, ending: str) -> None:
    with pytest.raises(shardwalk.ScanError, match="the cause$"):
        shardwalk.scan("s3://bucket", program=program.write_script(ending=f"{ending}; echo the cause >&2; exit 1")).read_all()


@pytest.mark.parametrize("consumer", CONSUMERS)
@pytest.mark.parametrize("omitted_byte_count", [0, END_MARKER_BYTES, 1000])
@pytest.mark.parametrize(("ending", "message"), [("echo the cause >&2; exit 1", "the cause"), ("kill -9 $$", "signal 9"), ("exit 0", "no scope record")])
def test_incomplete_listing_raises(program: FakeProgram, consumer: str, omitted_byte_count: int, ending: str, message: str) -> None:
    reader = shardwalk.scan("s3://bucket", program=program.write_script(omitted_byte_count, ending))
    for _ in range(2):
        with pytest.raises(Exception, match=f"s3://bucket is incomplete: .*{message}"):
            CONSUMERS[consumer](reader)
    with pytest.raises(shardwalk.ScanError):
        _ = reader.summary
    program.assert_ended()


@pytest.mark.parametrize("consumer", CONSUMERS)
def test_closed_reader_ends_the_program_and_raises(program: FakeProgram, consumer: str) -> None:
    with shardwalk.scan("s3://bucket", program=program.write_script(ending="exec sleep 600")) as reader:
        reader.read_next_batch()
    program.assert_ended()
    with pytest.raises(Exception, match="the reader was closed"):
        CONSUMERS[consumer](reader)


def test_abandoned_reader_ends_the_program(program: FakeProgram) -> None:
    for _ in shardwalk.scan("s3://bucket", program=program.write_script(ending="exec sleep 600")):
        break
    program.assert_ended()


@pytest.mark.parametrize("statement", [
    "pass",
    "import duckdb; duckdb.sql('FROM reader LIMIT 1').fetchall()",
    pytest.param(EXIT_DURING_BACKGROUND_READ, id="background read"),
    pytest.param(EXIT_BEFORE_BACKGROUND_READ, id="before the first read"),
    "import os, sys; os.waitpid(os.fork() or sys.exit(), 0); assert len(reader.read_all()) == 60000",
])
def test_exit_of_the_interpreter_ends_the_program(program: FakeProgram, statement: str) -> None:
    script = f"import shardwalk; reader = shardwalk.scan('s3://bucket', program={str(program.write_script())!r})\n{statement}"
    environment = os.environ | {"PYTHONPATH": str(Path(shardwalk.__file__).parents[1]), "TMPDIR": str(program.directory)}
    subprocess.run([sys.executable, "-B", "-c", script], env=environment, check=True, timeout=60)
    program.assert_ended()


def test_summary_counts_undecided_keys(program: FakeProgram) -> None:
    changes = '{"key":"a","undecided":true},\n{"key":",\\"undecided\\":true}","deleted":true},\n{"key":"c","undecided":true}'
    (program.directory / "scope").write_text(json.dumps(SCOPE)[:-1] + f',"changed_keys":3,"changes":[\n{changes}\n]}}\n')
    reader = shardwalk.scan("s3://bucket", program=program.write_script())
    reader.read_all()
    assert reader.summary == shardwalk.ScanSummary(60000, datetime.fromisoformat("2027-01-31T02:00:00Z"), True, None, 3, 2)


@pytest.mark.parametrize(("scope_ending", "price", "expected_status", "message"), [
    (',"changed_keys":1,"changes":[\n{"key":"a","undecided":true}\n]}', "0.02", 0, "warning: 1 keys were being written"),
    ("}", "0,02", 2, "must be a decimal number"),
    ("}", "nan", 2, "must be a decimal number"),
])
def test_messages_of_the_billing_example(program: FakeProgram, scope_ending: str, price: str, expected_status: int, message: str) -> None:
    (program.directory / "scope").write_text(json.dumps(SCOPE)[:-1] + scope_ending)
    program.write_script().rename(program.directory / "shardwalk")
    environment = os.environ | {"PYTHONPATH": str(Path(shardwalk.__file__).parents[1]), "PATH": f"{program.directory}:{os.environ['PATH']}"}
    command = [sys.executable, "-B", str(Path(__file__).parents[2] / "examples/billing.py"), "s3://bucket", f"--price-per-gib={price}"]
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.returncode == expected_status and message in result.stderr, result.stderr


def test_missing_program_is_named(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(shardwalk.ScanError, match="'shardwalk' was not found"):
        shardwalk.scan("s3://bucket")


@pytest.mark.parametrize("options", [
    {"modified_since": datetime(2027, 1, 1)}, {"endpoints": []}, {"include": []}, {"profile": ""}, {"min_size": 1.5}, {"exclude": b"a"},
    {"modified_since": 0}, {"modified_before": 0}, {"max_size": ["1", "2"]}, {"apply_changes": None},
])
def test_ambiguous_option_is_refused(program: FakeProgram, options: dict[str, Any]) -> None:
    with pytest.raises((ValueError, TypeError), match=next(iter(options))):
        shardwalk.scan("s3://bucket", program=program.write_script(), **options)
