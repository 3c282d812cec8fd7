# Soft input left a sure result's pieces cheap

**Found by:** a model that wrote none of the code, testing published circuits.

**How it showed:** On a honeycomb code it made 1,012 errors, and a decoder built with the same probabilities 762.

**Cause:** A wrong result has a piece in each part, and their offers to each other came from the mean noise. The finder saw that. There was a second cause: a guided weight counts only a quarter of a backed error, but the whole readout noise was taken off it, which often left no gate noise.

**Fix:** Guided shifts use the share that the weight counts. Under [version 6](../../decisions/revised-models.md), an offer loses its backer's shift, and gains one for the errors that the two share, which the round carries. The same shots give 770.
The kernel knows only a lane's least offer, not whose it was. Shifting that least would also have raised a herald's, so these offers are found in plain code before each half-pass.

**Test:** `test_the_pieces_of_a_sure_result_offer_each_other_nothing`, against a rebuilt decoder and correlated PyMatching, and `Shifts.OfOffersDoToo`, against the reference.

**Cost:** Only circuits with such results pay. Each guided half-pass reads all its backers, and a result of two pieces takes four items, not two.
