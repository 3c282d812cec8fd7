# Two tests could take the whole machine's memory

**Found by** a run of the whole CI under a limit of 100 GB, in which 15 unrelated tests timed out. An earlier such run had been blamed on other work beside it.

**Cause.** Under the address sanitizer, each process relocated 210 MB of the program's data as it started. Each of two tests starts 288 units, so it took 80 GB. The queue counts only cores, so both could run at once.

**Fix.** That build is linked at a fixed address, so the processes share those pages, and the test takes 21 GB. Those tests also run alone. No test changed.
The next whole run had at most 24 GB of anonymous memory, sampled every 10 s.

**Wrong guess:** the sanitizer's quarantine of freed memory. Shrinking it to 8 MB left each test over 45 GB.
