# 10,000 seeds of the operator's stories

Seeds 0 to 9,999 of `Operations.KeepEveryPromise`, once at each commit. Every failure was a wait in vain, and none a loss or a wrong answer.

| Commit | Failed | Seeds |
|---|---|---|
| ded6176b | 7 | 2369, 3619, 5719, 7188, 7988, 9759, 9879: [a move stayed stuck as a drain began](../bugs/membership/bug-a_drain_lowers_the_voters_only_once_its_streams_have_moved.md). |
| 2913d938 | 4 | Below. |
| c75cfea7 | 0 | One later commit changed `recover --gone` and soft devices. |

The second run had 5,386 drains, 6,280 replacements (1,852 that a node missed), 2,881 stuck moves, 5,050 clusters of unequal racks and 12,311 power losses on all.

| Seed | What happened | Cause and fix |
|---|---|---|
| 7988 | A move stayed stuck. | [A voter left too early](../bugs/membership/bug-a_second_drain_at_once_costs_no_vote.md). |
| 628, 7508 | All nodes were healthy, but five voted where the simulator requires seven. | The same. |
| 8117 | Seven of twelve nodes, with four of five voters, didn't resume after a power loss. | [One voter's cell held up the other's](../bugs/membership/bug-the_clusters_simulator_passes_every_seed.md). |
