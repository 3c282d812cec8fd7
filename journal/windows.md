# Windows

**Problem.** An endless shot must be corrected as it arrives, a backlog must drain on many cores, and any replica must be
able to take over a stream without a checkpoint.

**Decision.** Independent windows with a core of about 4d rounds and a buffer of d/2 on each side, and single-round
junctions between them.

| Option | Errors in the design study, d=15, 0.1% (whole shot: 1915) | Work | Why not |
|---|---|---|---|
| Sliding, buffer d/2 | 1937 | 1.125 | Each window needs the one before. One stream gets one core, and a takeover needs the whole chain. |
| Independent, buffer d/4 | 1995 | 1.125 | At low error rates it adds 9 to 33% errors (`models.md`). |
| Independent, buffer d/2 | 1936 | 1.25 | Chosen. At low error rates it adds under 1%. |
| Independent, buffer d | 1917 | 1.5 | A fifth more work for under 1% fewer errors. |

The work is for a core of 4d; the study's errors were for 2d. A longer core would waste less, but a d=51 window at 0.5%
already holds 120,000 defects, and such windows make the worst lags that we see.

## Traps found on paper

- **A short last segment.** When a window's buffer already reaches the shot's end, its core runs to the end too, so a shot
  of up to 4.5d rounds is one window with no extra work.
- **A seal must not do the same.** A seal can arrive just after a window was decoded and delivered. If it stretched that
  core, a replica that saw the seal first would give other edges. So a seal only clips the segments that the shot would have had.
- **Declaring an endless shot's length** is safe for the same reason only because it must come before the first round of the
  tail: every window that was complete then ends before the shot does.
- **A failure must not chain.** If a failed junction took its segment's edges from the next one, a segment would depend on
  all before it. Models are windowed only if junctions can't fail, so a resuming reader needs just the window before.

## What it costs

A slow stream's correction waits for its window: at d=51 and 200 rounds/s the oldest round is over a second old. Lag leaves
that out by definition, so sweeps report `age_ms` too. And when a sweep stops, all its streams seal at once, and 400 last
windows arrive together. We hadn't foreseen that this burst would set the p99 of the slowest streams in short runs.
