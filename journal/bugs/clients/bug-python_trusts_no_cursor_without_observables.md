# Python misread a C++ consumer's cursor

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** After a C++ consumer had confirmed in mid-shot, Python gave that shot as complete, without its earlier corrections'
observables. Python keeps those at the start of the cursor's state, and took any state for its own. The first fix refused an empty state and
impossible headers, but a tally such as 65,537 still passed for a header.

**Fix:** A C++ consumer's cursor says that its state is bare, in a field beside it. Python refuses such a cursor in mid-shot, and between
shots gives its state whole.

**Test:** `tests/client/test_python_clients.py`: `test_a_cursor_in_mid_shot_without_its_observables_is_refused` and
`test_a_cpp_consumers_state_between_shots_is_given_whole`. `ClientTest.ANewConsumerFetchesTheModelAndResumesAtTheCursor` checks the field.

**Cost:** A byte in each cursor. The C++ consumer must read on to the end of a shot before Python can take over.

**Fixed later:** [A cursor that 0.2.0 saved](../upgrades/bug-a_cpp_cursor_of_the_second_release_misleads_no_python_consumer.md) lacks the field.
