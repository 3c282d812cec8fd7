# Soft input was inaccurate with long leaks

**Found by:** a model that wrote none of the code, testing the fixes to soft input.

**How it showed, and why:** One check that leaked for 200 rounds gave 333 errors, where PyMatching makes 13. Union-find pays a weight of 2 and a stride for each erased edge, so a cluster reaches the boundary before the leak's other end.

**Fix:** A window with a leak of 8 edges matches exactly, by weights from which that 2 is taken. The same shots give 13. It holds under version 6, so stored streams keep their edges.
The matcher had taken a radius of 0 to mean that a defect is in no couple.

**What failed:** Each pair of a leak's defects made a nested blossom, as a tester found. One shot of 15,000 rounds at d=9 with four dead checks took 5.7 s. They are now paired first, and it takes 0.66 s.

**Test:** `tests/devices/test_soft_leaks.py`, `Shifts.MakeALongLeakAFreePath*`, `Matcher.DoesSoWithFreeEdgesToo` against brute force, and the script.

**Cost:** Union-find took 0.01 s for that shot. The time still grows with the square of a leak's length: with eight checks dead for 15,000 rounds at d=15, a busy node took 32 s.
`decode_batch` looks for leaks in two of every seven rounds.
