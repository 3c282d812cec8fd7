# Two histories give one id to two streams, and `recover` keeps only one

**Found by:** a model that wrote none of the code, testing leads from the journal.

**How it showed, and why:** A stream was opened after a backup. Two nodes of three were restored, and another was opened. An id is the revision that created the stream, so both got the same.
`recover` names the one that it can't keep. Its rounds stay in `journal/aside-*`, which no command reads.

**Open.** Three cures were weighed, and none was built:

| Cure | What stands in its way |
|---|---|
| Start each transaction at a random one of its 128 ids | Two streams then collide once in 128 times, and two busy histories still always do. |
| Let revisions leap with the clock at each resumption | The restored history would always look the newest, to `recover`, `status` and each node that learns members from a report. Each leap must also count as a gap, or it would prove false deletions. |
| Give the second stream a new id in `recover` | Every entry in the journal holds its stream's id, so a replica must write them all again before it gives the stream up. |

The last changes nothing outside a recovery, and is the one to try.
