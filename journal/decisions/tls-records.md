# TLS records stay with OpenSSL

**Our own records and cipher saved about 0.09 of the 1.7 cores that a cell's node and generator take. They are not merged.** `experiments/own-tls-records.patch` has them, with their tests.

## The problem

OpenSSL was the largest single item in both loops: 14% of a node's and 27% of a client's. A round is encrypted once for each of four peers, since each link has its own key.
Debian 12's OpenSSL 3.0 has no code for VAES, and ran at about 2 GB/s in service. It also copies each byte twice more on either side than it must.

## Roofline

A machine of a full cell sends 116 MB/s and receives as much. On 256-bit VAES, the carry-less products allow about 11 GB/s, or 0.02 cores.

## The options

| Option | Cores for the cipher and `libssl` | Verdict |
|---|---|---|
| OpenSSL 3.0 | 0.13 to 0.14, and about 0.02 in copies | Kept. |
| OpenSSL shakes hands, and we make the records, with AES-128-GCM in 160 lines of intrinsics | 0.043 to 0.046 | It agreed with OpenSSL at every length tried, and served a cluster together with 0.4.0. But cryptography of our own is a lasting risk, for about 2% of a machine's work. |
| A newer OpenSSL | Not measured | Later versions have VAES code for AVX-512, and so should give most of that gain with no change here. |
| TLS in the kernel | | These kernels lack it. |

The figures are of five local nodes with [slowed clocks](cold-streams.md#how-it-was-measured), from two profiles with the library and three without. The whole fell from 1.70 and 1.63 cores to 1.60 and 1.61, so only the cipher's own share is outside the noise.

Neither way changes its key in a long connection, though RFC 8446 advises that after 2^24.5 full records, or 380 GB.
