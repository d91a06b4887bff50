# Bugs: tests

| entry | subject |
| --- | --- |
| [T4](T4.md) | three failed seeds that no script had reproduced |
| [T8](T8.md) | `churn` failed twice, and was changed after each failure |
| [T9](T9.md) | three scenarios were changed after they failed |
| [T10](T10.md) | faults that the simulation dropped after they had made it fail |
| [T11](T11.md) | tests that were changed after the record of cold starts broke them (also V4) |
| [T12](T12.md) | two rules that no broken variant showed to be needed by themselves |
| [T13](T13.md) | the long simulation after 0.3.0, and what random schedules never ran |
| [T16](T16.md) | requests failed on nodes without a fault |
