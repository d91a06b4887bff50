# T16: requests failed on nodes without a fault

Found by a model that reviewed the journal. The reports were 4 reads beside partitions, 4 of 26,433 writes, and 5 of 4,153 writes during a removal.

They did not reproduce on commit 7726007. Every `verify` scenario ran once on it and passed, eight at a time on a busy machine:

```sh
shardwalk verify --scenario NAME --nodes 4 --disks-per-node 2 --keys 5000 --rate 200 --page-rate 40
```

`partition` and `churn` also passed at 12+4 with the default load. No request failed on a node without a fault, in any phase that expects availability.
That includes 6,065 writes during a growth and a removal without faults. The causes of the earlier failures remain inferences.
