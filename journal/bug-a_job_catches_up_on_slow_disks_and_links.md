# A job on slow disks and full links may not catch up: not fixed

**Found by:** a model that wrote none of the code, testing the writer's window.

**How it showed, and why:** After a power loss of 75 s, with syncs of 1.5 s and links of twice the load, generators may take
streams from each other again and again, and the lag grows. [Stretching the
window](bug-slow_disks_hold_back_no_clocked_producer.md) probably makes that likelier. The finder saw one collapse and one relapse
in three runs, and none in one run before the stretch.

**Fix:** Two tries didn't end it. With the stretch cut from 2 s to 1 s, one of three runs collapsed. With the first append left
unstretched too, three runs were 4, 4 and 59 s behind after 150 s, beside 4, 4 and 23 s for 0c6c235, on a heavily loaded machine.
Both changes stay. So does the stretch, since without it slow disks alone throttle a fast stream every time.

**Test:** `tests/bugs/open/a_job_catches_up_on_slow_disks_and_links.py`, a race. Its control passed.

**Cost:** None.
