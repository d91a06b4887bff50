# Decisions: tests

| entry | subject |
| --- | --- |
| [simulation](simulation.md) | The real code in simulated time, and what it found. |
| [fault-tests](fault-tests.md) | Fault scenarios from outside, on one machine and on 16. |
| [history-check](history-check.md) | Check a history in one sweep, the order of failed writes included. |
| [flaky-tests](flaky-tests.md) | Finding rare failures by repeating single tests. |
| [parallel-ci](parallel-ci.md) | Overlap the simulation with the real-time tests, and choose the tests of `-short` by measurement. |
| [hung-tests](hung-tests.md) | A retry loop without a delay, and the audit of tests that can hang. |
