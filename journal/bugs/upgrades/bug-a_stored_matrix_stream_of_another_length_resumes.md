# A stored endless stream of a check matrix was refused

**Fixed.** [Padding a matrix's shots](../decoding/bug-a_check_matrixs_model_streams_its_syndromes.md) caused it, and no release had it. A model that wrote none of the code found it, testing that change.

**Cause.** A graph that ends in boundary nodes has shots of one length, and that was checked before looking for the stream.

**Fix.** Only a new stream is refused. A stored one goes on without padding, as it began. That costs one question to the catalog.

**Test.** `test_an_endless_stream_of_a_matrix_resumes_though_none_may_begin`.
