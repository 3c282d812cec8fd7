# A refused `open_device` had already fenced the running one

**Found by:** the author of the fixes to devices, by reading.

**How it showed, and why:** A device with another circuit, length or program was rightly refused, but the running one then failed, with whatever it hadn't saved. Only an owner could see the cursor and the last note. Python's `open_consumer` did the same to a device.

**Fix:** Replicas give a *glance* at those two, which fences nobody, and the checks run on a majority's before opening. They run again afterwards, so no answer depends on the glance.
A replica may not yet know its last batch to be committed. A refusal waits up to 3 s for that, or it could name a shot that has ended.

**What failed:** The check first read the last batch's first note. Batches are joined, so that could be of an earlier shot, and a sound stream was refused. A fault test showed it.

**Test:** `tests/devices/test_refused_openings.py`.

**Cost:** Two more round trips for each opening of a device or of Python's consumer. While most replicas are of an earlier release, or slower than 2 s, a refused opening still fences.
