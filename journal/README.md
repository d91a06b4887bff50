# Journal

A decision records the problem, every option with its numbers, and the wrong guesses. A bug records who found it, how it showed, its cause, its fix and its test.
Entries keep the terms, package paths and figures of their time; the [manual](../README.md#documentation) describes the present.

| area | design | faults |
| --- | --- | --- |
| listing | [decisions](decisions/listing/README.md) | [bugs](bugs/listing/README.md) |
| the proxy and the tools | [decisions](decisions/tools/README.md) | [bugs](bugs/tools/README.md) |
| writes and objects | [decisions](decisions/writes/README.md) | [bugs](bugs/writes/README.md) |
| disks | [decisions](decisions/disks/README.md) | [bugs](bugs/disks/README.md) |
| healing and growth | [decisions](decisions/growth/README.md) | [bugs](bugs/growth/README.md) |
| restore and recovery | [decisions](decisions/restore/README.md) | [bugs](bugs/restore/README.md) |
| node identity |  | [bugs](bugs/node-identity/README.md) |
| overload | [decisions](decisions/overload/README.md) | [bugs](bugs/overload/README.md) |
| the cluster and S3 | [decisions](decisions/cluster/README.md) | [bugs](bugs/cluster/README.md) |
| access and isolation |  | [bugs](bugs/access/README.md) |
| other programs |  | [bugs](bugs/clients/README.md) |
| tests | [decisions](decisions/tests/README.md) | [bugs](bugs/tests/README.md) |

- [Measurements](measurements/README.md) have every run behind the published figures, and the targets that were missed.
- [Reviews](reviews/README.md) are the independent checks of each release. All were made by models.

## Bugs

A bug's file is named after its id: `ls journal/bugs/*/leads-1.md`. An entry may cover several reports of one cause.
The [known issues](../docs/known-issues.md) say what is still open.
