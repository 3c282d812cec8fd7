# A stall while its stream opened ended `predict --cluster`

**Found by:** a model that wrote none of the code, testing clients.

**How it showed, and why:** The link stalled for 15 s between the creation of the temporary stream and the opening of its ends. The stream expired, and
only `decode` knew to open another.

**Fix:** Opening starts over too. A consumer that finds no stream throws `StreamDeleted`, which is an `Error`.

**Test:** `test_a_decoder_outlives_a_stream_that_expires_as_it_opens`.

**Cost:** None known.
