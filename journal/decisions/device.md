# A device's measurements

**Problem.** `append_measurements` took whole shots only. A trial that rebuilt Stim's conversion in Python took 45 lines, and 19 µs a round at d=15.
The aims were 1 µs a round in C++, 3 µs in Python, and an answer within 100 µs of a shot's last measurement.

**Roofline.** Two modules of d=15 give 449 measurements and 14.6 defects a round. Reading 449 bytes is seven vector loads. So the decoder, at about 55 ns a defect on the
shared Xeon used here, should be all that counts: 0.8 µs a round.

## Converting

| Option | Verdict |
|---|---|
| Stim's converter, on a window of the record | It needs whole shots, and Debian has no C++ library of Stim. Not tried. |
| Tables made in Python, by probing Stim's converter | A C++ device would need Python for each circuit. Not tried. |
| A tableau simulator for the reference sample | Quadratic in the qubits, and an endless shot has no end to simulate to. Not tried. |
| **Follow each detector backwards, with its sign** | Chosen. A detector that is determined comes to a sign and some sweep bits, through the few gates that it meets. 150 random circuits of all Stim's gates agree with `stim m2d`. |

The last also says how many passes of a loop a detector reaches across. So a sample of about a dozen passes proves what any other length would give.

A round's events are sums of masked words of the packed record, 56 detectors at a time. In a profile of the two modules, packing takes 6% of the time, those sums 3%,
listing the defects 2%, and the kernel with its check about 70%. Coding the rounds and reading them back takes 7%. In process that could be skipped, but it lets both kinds of device run
the units' own code, so it stays.

## Going on after a crash

Detection events don't say what the last round's measurements were, nor an observable's parity so far.

| Option | Verdict |
|---|---|
| Keep them in the cursor, and have the device replay from there | A device that lost its record would lose the answers of acknowledged shots. |
| A field in each batch | A new format for the journal and the wire, and older nodes would drop it. |
| Extra items in a round's list, echoed with its correction | Older nodes would fail those windows, and grids would have to learn of them. |
| **A block of no rounds in the batch's code** | Chosen. Every release already passes over those. The device keeps its own copy, and asks a replica only on opening. |

## Times

`bench/device.py --seconds 1`, single runs on four cores of a busy Xeon with AVX-512. Two runs of one cell differed by up to a third. µs a round, for shots of 45 and 10,000 rounds:

| Caller | One patch | Two modules, 10% seam | The same, on three local nodes |
|---|---|---|---|
| C++, a round a call | 0.56, 0.62 | 1.34, 1.02 | 0.72, 0.59 |
| The same, reading on a second thread | 0.38, 0.33 | 1.00, 0.87 | 0.54, 0.46 |
| Python, 15 rounds a call | 0.77, 0.58 | 1.62, 1.24 | 0.71, 0.55 |

In C++ the answer's median wait was 14 and 40 µs for one patch, and 44 and 74 for two, with a p99 of 29, 69, 76 and 152. It is the decoding of the last window, so it follows the core.
An earlier run, on one thread in process, gave 0.57, 0.56, 1.27 and 1.39 µs a round in C++, with median waits of 14, 32, 40 and 105 µs. Python took 0.79, 0.62, 1.42 and 1.36.

One run of cd1867cc on 32 quiet cores of an EPYC is in [the manual](../../docs/performance.md#devices). Another, of 6f8602dd, gave 1.14 and 1.10 µs across the seam, with median waits of 40 and 93 µs.

Three small changes followed, and were timed only together: an idle poll takes two locks fewer and builds no job, the tape fetches the next piece ahead, and observables are summed without a branch.
In three alternating runs on a busy Xeon, 1.84 to 1.92 µs became 1.76 to 1.80, and for long shots 1.67 to 1.76 became 1.58 to 1.62. That is 6%, where the aim needs 9 to 12%.
What is left outside the kernel is converting, at about 13%, and coding, at 7%.

## A wrong guess

An endless shot first held a round back until enough measurements followed its *end*. But a round of the tail is longer than one of the loop, so its end isn't known until the shot's is.
A repetition code whose readout came through `append_measurements` showed it. The count now runs from the round's start.
