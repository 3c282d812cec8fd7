# A run whose new noise found no room had replaced the open one

A model that wrote none of the code found it, testing refused openings. 0.3.0 has it too.

**How it shows.** `open_program` is given a program from `with_noise`, at its user's limit of streams or unread bytes. It raises an error, but the run that was open is fenced. That one says which rounds it hadn't saved, and nothing acknowledged is lost.

**Cause.** New noise is kept in a side stream, which the run creates after it has opened its own.

**Fix.** Only the stream's latest device may replace a side stream, but anyone may create one under an unused name. So that comes first: see [opening](../../decisions/opening.md).

**Test:** the script of this name, and `test_a_run_goes_on_though_its_side_stream_is_free_but_its_user_has_no_room`.
