# Where the time goes

## Questions that one machine can't answer

1. On separate machines, what do the cores do under the night and under one cell of the big night, and which streams are last? Loopback hides the network's cost.
2. Do the witness and the new links, which were only tested with kills, let five machines resume by themselves after real power losses, with an undisturbed job's counts?
