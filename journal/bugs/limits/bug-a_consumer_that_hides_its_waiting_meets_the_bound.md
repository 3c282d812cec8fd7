# A consumer that hid its waiting passed the bounds on undecoded rounds

**Found by:** reading. It was a documented limit.

**How it showed, and why:** Replicas took the consumer's word for how far it had got, and for whether it waited. One that subscribed and said nothing kept
a node decoding, while its producer was never refused. That node could tell, but a refusal takes a majority.

**Fix:** A node that is behind with a subscription tells the other replicas where it is, every 100 ms. They go by that if the consumer's word has lastingly
differed: no waiting at two reports in a row, or a position that the node hasn't reached a second later. An honest consumer's word is fresher, so it stays in use.

**Tests:** `SimulatedLiar.*` and `HiddenWaiting.*`.

**Cost:** One more `Reading` to each other replica every 100 ms, for a connection that has a backlog. A node of 0.2.0 takes it for the consumer's.
If a consumer is cut off from a node that goes on decoding for it, that work counts until its credit is spent, or it has sent nothing for 10 s.

**What it doesn't change:** Rounds that are written while nobody has room for corrections aren't undecoded work, so any client can pile up a backlog that way and then
ask for it. A replica that is behind also takes a producer's word [for 32 MiB](bug-no_claim_takes_a_user_past_its_unread_bytes.md). Both are documented, and stay within the bounds on unread bytes and the user's share of the units.
