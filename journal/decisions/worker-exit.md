# A worker leaves nothing to save

**Problem.** A Python producer pipelines its appends, and saved what was unacknowledged when its process ended. A
`multiprocessing` worker has no end to rely on: a forked one leaves by `os._exit`, and a pool that is left sends SIGTERM.
Twelve bugs each added a way to catch an exit, until the package wrapped `os._exit` and `signal.signal` and ran a thread
for SIGTERM. A native handler, such as `faulthandler`'s, still lost 300,000 shots without a word. SIGKILL always would.

| Option | Verdict |
|---|---|
| Catch one more way to exit | The ways can't be listed. |
| Wait in a bare append, and pipeline inside `with` | A pool terminates a worker inside its `with` block too. |
| **In a worker, every append waits for its acknowledgement** | Chosen. An append that returned is on a majority, so no exit matters. |

A lost cursor loses no data, since the next consumer reads again from the last saved pair. So `confirm` pipelines inside
the consumer's `with` block, and waits outside it.

**The hard case is `when_full="raise"`.** One thread that appends and reads its own stream would wait for ever on a full
stream. Its rounds can't be taken back either, since a minority may hold them.

| Option | Verdict |
|---|---|
| Return once the rounds are refused | An append returns for rounds that a signal can lose. |
| Raise, and move `position` on | A program that repeats the call, as the manual says, appends its shots twice. |
| Refuse the option in workers | Breaks sound programs. |
| Raise, keep `position`, and know the repeat by its array's hash | The first choice. [Another producer can't know it](../bugs/limits/bug-a_workers_refused_call_is_saved_once.md), and stored the call twice. |
| Take the rounds back under a new epoch | A majority may have saved the call's first batches. |
| **Refuse before taking, on the nodes' word that the stream is full, and send a call as one batch** | Chosen. A node admits a batch whole if the stream is below its bound, and each answer says whether it would admit the next. |

A call that fits no batch, or that loses its room to another stream, can still be refused after it was taken. It can then neither return, nor say that it took nothing, nor wait for ever.
So it waits while anyone makes room, and otherwise raises `TimeoutError`, which no loop that repeats at `BacklogFull` catches.

**Cost.** A worker's append takes a round trip and a sync. A worker that fills several streams that nobody reads now waits
at the first, where it used to return with rounds that it then lost.

**A wrong guess:** that no check relied on that. The one for sealed whole shots let a worker die in mid-shot in just that
way. Its replacement, in `tests/bugs/replaced`, forks the producer with `os.fork` and is otherwise the same.
