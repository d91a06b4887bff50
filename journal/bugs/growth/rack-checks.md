# Racks: answers that overstated the safety

**Found by** an independent model that read the code and ran clusters with racks. None of these was in a release.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `status --safe-to-stop a` exited with 0, although the command's cluster file had a further node in rack a, with which a set lost its quorum. The same output said that the tolerance was unknown. | The command's racks were compared only after the check. | They join those of the nodes before it. | `TestChecksCountTheRacksOfTheCommandsClusterFile` |
| The check also passed while a node with disks had no rack in any file. | That node counted for no rack. | The check of a rack is refused, and names the node. | `TestChecksTakeRacks` |
| With one of 4 racks destroyed, a refusal advised to remove all but one of its nodes. That plan was accepted with "1 afterwards", and copied the whole rack's data to the remaining dead node. `--accept-rack-risk` gave the same plan. | An offline drive is the last choice of the balancer, but the limits of the racks made it the only one. Its space is not checked either. | A plan with an offline target counts only if a plan with any lower tolerance has one too. Otherwise the command names the drive, and the flag plans without it. | `TestRacksForceNoCopyToANodeThatIsDown` |
| `cluster add --racks 4` created `rack1` to `rack4` beside `a` to `d`, so a physical rack could hold twice the parity. `--racks 2` did not mean the rack named `2`. | A number generates names, as for `init`. | A number must yield exactly the existing racks. Any new rack is marked in the output. | `TestAddDoesNotInventRacks` |
| `init --racks "$UNSET"` wrote a cluster without racks. | An empty list equalled an absent flag. | It is refused. | `TestInitRefusesEmptyRacks` |

**Rejected.** Never copying to an offline drive: a cluster with as many drives as a set needs must be able to plan while one is being replaced. Counting a node without a rack for every rack: the refusal would blame a set, and not the missing line.
