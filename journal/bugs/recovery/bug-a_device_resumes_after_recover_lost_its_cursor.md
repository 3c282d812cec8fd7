# A device couldn't be opened after `recover` had lost its cursor

**Found by:** a model that wrote none of the code, testing the operator's tools.

**How it showed, and why:** `recover` then leaves a cursor with an empty state. A device took that for another program's, and refused the stream for good.

**Fix:** Between shots a device needs no state, so it goes on without one. Its unread notes still show whose rounds they are.
In mid-shot the frame is gone, so the rest of that shot is `failed`, and a program gives no edges for it. Later shots are whole.

**Test:** `test_a_device_resumes_from_a_cursor_without_a_state`, seen failing without the fix, and `ProgramTest.ACursorThatLostItsStateFailsOnlyItsShot`.

**Cost:** None.
