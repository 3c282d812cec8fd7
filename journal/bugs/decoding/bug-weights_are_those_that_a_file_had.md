# A decoder read its file again for weights

**Found by:** a model that wrote none of the code, reading the Python package.

**How it showed, and why:** `from_detector_error_model_file` kept only the path. It noticed a later edit only if that changed the compiled model, so
after 0.1 became 0.10001 it gave the new weights as its own. A deleted file raised an error.

**Fix:** It reads the file once, and keeps the text, as a decoder from an error model does.

**Test:** `tests/decode/test_python_matching.py`: `test_weights_are_those_that_a_file_had_when_it_was_read`.

**Cost:** The text's memory.
