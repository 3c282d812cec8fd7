# 10,000 seeds of the operator's stories

Seeds 0 to 9,999 of `Operations.KeepEveryPromise`, once at each commit. Every failure was a wait in vain, and none a loss or a wrong answer.

| Commit | Failed | Seeds |
|---|---|---|
| ded6176b | 7 | 2369, 3619, 5719, 7188, 7988, 9759, 9879: [a move stayed stuck as a drain began](bug-a_drain_lowers_the_voters_only_once_its_streams_have_moved.md). |
| 2913d938 | 4 | Below. |

The second run had 5,386 drains, 6,280 replacements (1,852 that a node missed), 2,881 stuck moves, 5,050 clusters of unequal racks and 12,311 power losses on all.

| Seed | What happens | Cause |
|---|---|---|
| 7988 | A move stays stuck. | In that entry, and pinned. |
| 628, 7508 | All nodes are healthy, but the number of voters isn't the one that the simulator requires. | Each drains a machine after another was put back to work. We infer that the number stayed at five, while the check now counts the drained machine that still holds streams. |
| 8117 | Seven of twelve nodes, with four of five voters, don't resume after a power loss. They wait "to compare disks with a majority". | Not found. A spare had just taken a voter's place. |

The last three passed at ded6176b. They are open, and `tests/bugs/open/the_clusters_simulator_passes_every_seed.py` runs them.
