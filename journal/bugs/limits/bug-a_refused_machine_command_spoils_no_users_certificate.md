# A failed `machine add` left a false authority

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** A client's folder lacks the users' authority, so the command made one before it failed. `user add --renew` then signed with that, and locked the user out.

**Fix:** The users' authority is made only beside the key of the nodes'.

**Test:** `Credentials.GetNoAuthorityInAClientsFolder`. It costs nothing.
