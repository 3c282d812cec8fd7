# Default windows ignored observables past the 16th

**Found by:** a model that wrote none of the code, testing decoding.

**How it showed, and why:** With 17 patches, the noisy one's observable got a buffer of 5 in place of 27, and nearly twice the
errors. Only the first 16 observables were tried, to save time.

**Fix:** All are tried, and those that see the same links share the slow part. A model that would take more than some seconds is
decoded whole. The compiler also makes the model that it used to (`Model::former`), and a client resumes a stream that has that
one's id.

**Test:** `tests/decode/test_phases.py`: `test_windows_do_not_depend_on_how_observables_are_numbered`.
`test_other_models_keep_their_bytes` and `test_a_stored_stream_resumes_with_its_own_model` use models that the last release
compiled.

**Cost:** A model of over 16 observables is compiled twice. Such a model has another id, so a sweep's points of it start afresh.
Stored streams resume with their own model.
