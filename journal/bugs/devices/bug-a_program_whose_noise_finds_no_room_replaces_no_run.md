# A run whose new noise finds no room has replaced the open one

**Open.** A model that wrote none of the code found it, testing refused openings. 0.3.0 has it too.

**How it shows.** `open_program` is given a program from `with_noise`, at its user's limit of streams or unread bytes. It raises an error, but the run that was open is fenced. That one says which rounds it hadn't saved, and nothing acknowledged is lost.

**Cause.** New noise is kept in a side stream, which the run creates after it has opened its own.

**Why it stays.** Only the stream's latest device may choose and replace a side stream, since unread rounds may name it. So that can't come first, and a look at the limits beforehand would race with other streams. No fix was tried.

**Test:** the script of this name, in `tests/bugs/open`.
