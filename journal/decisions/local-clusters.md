# Who owns a local cluster

**Problem.** A cluster without credentials obeyed every Unix user of the machine, as the one user `default`. One could delete another's
streams, through a node or straight through etcd.

| Option | Verdict |
|---|---|
| Credentials by default | Encrypts every round three times on one machine. Stored clusters would need new peer addresses in etcd, and older clients new files. |
| A secret in the cluster file | Older clients can't send it, and etcd knows nothing of it. |
| Unix sockets throughout | Changes every address, and the client. |
| Ask the kernel who holds the other end (kept) | One `sock_diag` call for each connection, and nothing for each round. No file, message or client changes. |

Only the last was built. The answer stands in for a certificate's name, so a stranger gets the same clear refusal as a revoked user.
A socket that has been closed is reported as root's, so a caller counts only while a process still holds it.

**etcd** can't ask, and its port for peers serves the whole API too. So it listens on Unix sockets in a private directory, and the node takes
its two ports and relays the connections that it admits. Nodes of the older version see no difference.

**Wrong guess:** that the sockets could lie in the node's directory. Python's `copytree` fails at a socket, and backups are copies of that
directory. They are now under `/tmp`, and a starting node removes those of killed ones.

**Root.** Nodes admit their own user, since their peers run as it. As `nobody` they would admit every other daemon, which could also trace them.
Without credentials they now become user 65533.

**`--shared`** is off by default, because whoever connects is then an administrator. It is for a machine whose users trust each other, and for a
Prometheus that runs as another user and should see names.
