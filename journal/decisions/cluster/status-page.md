# A status page that does not raise false alarms

A new user ran a normal night on the store and watched the page. These were the wrong or missing displays, and their causes.

| display | cause | options | choice |
| --- | --- | --- | --- |
| Red "unavailable" and "listings fail" during `dev add` | In a handoff, a child's disks do not vote for a moment while requests wait. A node with another table version reports disks of other sets, which looked unreachable. | Hide every handoff: a stuck one would look fine. Show it only after a delay: the page has no state on the server. | A disk that awaits only the switch counts toward the quorum if its source answers and no listing has failed recently. The set is then "switching". |
| The same after the serving node resumes from a pause | Its calls timed out during the pause. | Detect the pause by the round's duration: misses calls that fail directly afterwards. | A second round confirms the start of any outage. A real outage shows one round later. |
| An emptied drive blamed on "a switch" | Any unhealthy disk of a set that was ever moved counted as moved. | Record why each disk heals: new state for one sentence. | The notice names no cause, and appears in clusters without moves too. |
| p99 up to 43% above the slowest request | Interpolation within buckets that double. | More classic buckets: 370 series for each node at 5%. | A native histogram beside the classic one, read at each bucket's lower bound. The text format of `/metrics` is unchanged. |
| A move's size 2 to 9 times the plan's | The page added the data that is rewritten within drives, which the plan prints on a line of its own. | | The summary names both, as the plan does. In a test, 98 MiB were copied for a plan of 88 MiB. |
| A full bar long before the end | The bar covered only the copies. | Weigh the later stages: their duration is unknown in advance. | The bar has no value after the copies. |
| The busiest key is not named | Rows are sorted by key, so that they do not move during a selection. | Sort by traffic: rows jump. | A line above the table. |

An overload now has a banner that stays for 5 s, because clients back off and single samples miss it.
