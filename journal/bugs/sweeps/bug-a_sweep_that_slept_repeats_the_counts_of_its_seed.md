# A sweep that slept didn't repeat its seed's counts

**Found by:** a model that wrote none of the code, comparing the manual with the code.

**How it showed, and why:** Noise goes by a round's number. After the nodes sealed a shot, every later shot began at another round, and so had other noise.

**Fix:** A sweep marks the batches of a stream with `max_shots` as `resumable`, as a job does. The nodes seal none of its shots, and it goes on in mid-shot.

**Test:** `test_a_sweep_that_slept_repeats_the_counts_of_its_seed`. The test of going on after a seal now stops by `stop_s`.

**Cost:** If such a sweep is killed, each stream's last window stays undecoded until the stream is deleted. It was never counted.
