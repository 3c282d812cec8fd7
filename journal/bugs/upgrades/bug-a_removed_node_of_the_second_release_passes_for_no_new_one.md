# A removed node of 0.2.0 passed for a new one

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A removed node of 0.2.0 was left running, and `machine replace` named its address for a new id. Streams moved to a node that had never started, and `status` called it
serving, so they had two copies of three. The status of 0.2.0 doesn't say whose it is.

| Option | Verdict |
|---|---|
| Go by its copy of the catalog | No help, since a removed node follows the catalog. |
| Refuse every newcomer that gives no id | Not built. A machine of 0.2.0 may join in mid-upgrade. |
| Refuse an address that answers before it is registered | Not built. The removed node may start later. |
| Greet its port for rounds, which checks the id | Not built. The control plane lies below that protocol. |
| **Ask the nodes that greet it anyway** | Chosen. 0.2.0 already reports whom it has heard there. |

**Fix:** An answer without an id, from a member that takes no streams, counts only once a neighbour has heard that member. Otherwise it shows as `unreachable`, with the reason, and `machine add` times out and takes it out again.

**Wrong guess:** That a node's list of those it has heard could be used as it is. With `replicas` set, it also has every node outside its cell.

**Tests:** `ClusterStatus.TakesANodeThatGivesNoIdForANewcomerOnlyOnceANeighbourHasHeardIt`, and with `$SECOND_RELEASE` the one of this file's name.

**Cost:** A drained node of 0.2.0 that no neighbour has heard shows as `unreachable`.
