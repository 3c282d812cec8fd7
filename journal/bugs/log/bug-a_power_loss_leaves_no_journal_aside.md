# A node kept its whole journal aside after mere kills

**Found by:** a model that wrote none of the code, testing under load. It saw this once, and couldn't repeat it.

**How it showed:** A node warned that two streams had resumed without it, and linked its journal into `aside-*`, which nothing removed.

**Cause:** The simulator repeats it. One of five replicas dies with an uncommitted tail. The others resume, and it returns while two of them are down.
It must drop the tail, which those two could have acknowledged with it before one went back. So the copy is right until they answer, but it stayed afterwards.

**Wrong guess:** That being read past was enough. Without a tail, the others remember that they had all of its log.

**Fix:** A run's copy goes once every awaited node has proved its disk intact, unless anything else in that run asked for a copy, or any peer was found old.

**Tests:** `LateWitnesses.*`.

**Cost:** None on a round's path.

**Left open:** The copy stays if the node restarts first.
