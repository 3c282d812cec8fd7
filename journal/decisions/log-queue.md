# A log that nobody reads

**The problem.** A node wrote its log itself. Once its pipe was full it hung at its next line, which is typically the loss of a peer. So one failure took two nodes of three.

**Every writer of standard error**

| Writer | Now |
|---|---|
| spdlog in the program: nodes, units, generators and commands | Queued |
| spdlog in the Python module, which went to standard output | Queued, for standard error |
| spdlog in a C++ client | Left to the host program's logger. The library logs only a frame that is too long, and stalls if `SEAMGRID_STALL_MS` asks for that. |
| The status line | Its own queue is replaced by this one. |
| A broken invariant, an uncaught exception, `main`'s last error | Queued and flushed. A thread that hung there left the others running without it. |
| etcd | It writes to its own file, which the node reads only after etcd has ended. |
| A client's notice that a dropped stream isn't saved | Still direct. It comes after the wait for those rounds, and must not be lost. |

**Options**

| Option | Verdict |
|---|---|
| Make standard error non-blocking | The flag is shared with the shell and all other writers, and does nothing for a file on a disk that hangs. |
| `poll` before each write | Units share the pipe, so it may fill in between. Files always poll as ready. |
| spdlog's asynchronous logger | It joins its thread at exit, so a stalled log would stop the exit. It can't be flushed from a signal handler. |
| One detached writer, and a queue of a megabyte | Chosen. It drops the oldest lines, since the last ones explain a failure. |

A service waits 2 s for its last lines, counted from the start of the write that hangs. Other commands wait for good, as before, since their reader may be a pager.

**Cost.** SIGKILL loses the lines that are still queued. A warning may appear after a line of standard output that followed it.

**Tests:** `LogQueue.*`, and `tests/cluster/test_unread_log.py`, whose first test fails with 0.4.0.
