# Review of the Python package

An independent model tested the package from a wheel outside the checkout, with Python 3.13, botocore 1.43, pyarrow 25, pandas 3.0, Polars 1.44 and DuckDB 1.5.1. Other versions were not tried.

## Found and fixed

| Fault | Fix | Test |
| --- | --- | --- |
| [Two consumers of one reader shared its rows](../bugs/tools/scan-shared-streams.md). | The first to read gets all, and any other an error. | See that file. |
| `--modified-before 0001-01-01`, which is `datetime.min`, selected every object, because the filter takes the zero time for no bound. | Refused. | `TestBoundsIncludeTheObjectsAtTheirLimit` |
| `modified_since=0`, meant as a Unix time, was an age of zero and selected nothing. `apply_changes=None` meant `False`. A list for a single value meant its last item. | `TypeError`. | `test_ambiguous_option_is_refused` |
| Python never exited if a pyarrow scanner had been started and its thread had not yet read: 22 of 96 runs, 12 at once on 2 cores. The exit handler knew only threads that had read. | It closes every unfinished listing and waits 0.25 s first: 0 of 96. | `test_exit_of_the_interpreter_ends_the_program` |
| With a full `TMPDIR`, the error was "exited with status 1", because the program's message went to a file there. | A thread reads it from a pipe. | `test_message_of_the_program_is_kept` |
| The billing example was silent about undecided keys, and claimed that a renamed object is charged once. With 8 clients renaming without a pause, about half of their objects were between copy and deletion. A price of `0,02` or `nan` was not refused with a message. | A warning, the true statement, and a check of the price. | `test_messages_of_the_billing_example` |

The exit handler still relies on delays, so a thread that gets no CPU for 0.25 s at the wrong moment can keep Python from exiting. pyarrow has no call that waits for its thread pools.

## What held

- `accelerate` equalled stock boto3 by `repr`, with one pair of clients shared by 6 to 8 threads: 90 pages on Shardwalk; 600 calls on a versioned MinIO bucket with unusual keys, delete markers, delimiters and a missing bucket;
  and 2,500 responses of a mock server, made from those pages with inserted and deleted bytes, other statuses and short bodies, of which 1,669 were errors.
- Through pandas, Polars and DuckDB, `scan` raised after SIGKILL, SIGTERM, SIGINT and SIGHUP to the program, and with a small or full `TMPDIR`. No process remained, nor after SIGTERM to Python, which leaves one small directory.
- On 100,000 keys and 4 nodes, scans with one node killed were exact, those that overlapped a second kill were complete and said whether they were exact, and those without any node raised.
- In 14 scans beside 8 renaming clients, no object was missing, no key was repeated or out of order, and the other keys were unchanged. `parallel_list.py` printed the same keys as `scan`.
- Beside those clients, `ls --apply-changes` wrote all five formats, and `diff` accepted each but `arrow`, which it refused by name. The rows of the JSON Lines file with the output of `diff` applied were the bucket's final keys.

## Changed tests

The package's author removed no assertion. The billing test of `nightly_jobs_test.go` still checks the bill and the mistyped prefix, and the start of MinIO only moved to `devtest`. The tests are as strict as before.
