# Drained machines kept their votes

**Found by:** a model that wrote none of the code, testing [the larger number of voters](../log/bug-a_stream_opens_while_three_of_seven_are_down.md). No release had it.

**How it showed:** Two of seven machines were drained and off. `status` said that streams survive any two failures, but after two no stream opened.

**Cause:** Every member voted, so no spare could take an absent one's place.

**Fix:** There are as many voters as undrained nodes, or five. A drain or a replacement may so move one vote more than it must.

**Test:** `Voters.CountOnNoDrainedMachine`.
