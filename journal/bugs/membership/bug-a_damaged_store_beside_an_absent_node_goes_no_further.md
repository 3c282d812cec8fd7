# One absent node and one damaged store, of three

This was a lead, and it is no broken promise: two of three have failed. A bit was flipped in one etcd's store, and only that node and one other were started.

| The two nodes' copies of the catalog | What happened |
|---|---|
| Current | The damaged one showed as `failing`. The other served, and the stream opened at its end. |
| Gone, as old ones would be | Both showed as `failing`, and named the remedies. No stream opened, since nothing tells which store is right. |

In both, the third node's return mended the store, no round was lost, and the damage reached no other store. The script of this name, in `tests/bugs/fixed`, checks the second.
