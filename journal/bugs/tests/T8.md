# T8: `churn` failed twice, and was changed after each failure

Found by a model that reviewed the journal. [The churn entry](../../decisions/disks/churn.md) has the failures and the reasons.

The old test was not restored. It compared two samples under load, where disk use moves by many times its limit: between 889 and 972 MB in consecutive rounds here.
`churn-long` keeps that comparison and its limit for each round, over 40 rounds. Each ran once on commit 7726007, on tmpfs:

| scenario | cluster | growth, MB | limit, MB |
| --- | --- | --- | --- |
| `churn` | 3+1, two sets | 0.6 | 26.4 |
| `churn` | 12+4 | 1.8 | 26.4 |
| `churn-long` | 3+1, two sets | 136 | 264 |

The load's live keys grow during `churn-long`, and their share of the 136 MB was not measured. The default purge interval is still unchecked.
