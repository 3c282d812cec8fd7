# A drain just after another was undone cost the catalog its voters

**Found by:** seeds 7988, 628 and 7508 of `Operations.KeepEveryPromise`.

**How it showed:** Of seven machines, one was drained and put back to work, and another drained at once. The streams were on all seven, but the voters fell to five. In 7988 three failures then stopped the catalog, and a move with it.

**Cause:** The number of voters depended on history. It didn't *fall* while a drained machine held streams, but nor did it *rise* for one, and no supervisor had looked between the two commands.

**Fix:** The number is now a function of the catalog: a machine counts if it is at work or holds a stream. The plan that writes it counts again, since a node's copy may be behind. No voter is removed as surplus while the members call for more than the catalog says.

**Tests:** `Operations.KeepItThoughAnEarlierDrainHasJustBeenUndone`, `MembershipRules.NoVoterIsSurplusWhileTheirNumberIsAboutToRise`, and the script of this name. The simulator's check is unchanged.

**Cost:** Without `replicas`, each look of a supervisor passes over the streams once for each drained machine.

## `safe_to_stop` counted too few voters

**Found by:** a model that wrote none of the code, reading it while it tested drains.

etcd sheds surplus voters one by one, and `status` went by the number that was wanted. With six members, two of them down and a spare up, it called a third safe to stop. It now takes the larger of the two numbers (`ClusterStatus.CountsTheVotersThatEtcdHasYetToShed`).
A learner counts too, so a node may be called needed for the seconds in which another joins.
