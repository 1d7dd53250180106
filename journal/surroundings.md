# A node's surroundings: its log, names, pipes and open files

We rebuilt what operators of similar stores have reported, and ran it against 0.5.0. No case lost
data, but six stopped service. Each had a narrow fix, and each turned out to have relatives.

| On 0.5.0 | Before | After |
|---|---|---|
| Nobody reads one node's standard error, and another node restarts | No node of three took a write in 20 s | All take one at once |
| A look-up takes 5 s | A restarted node served nothing in 40 s | It serves after 5.1 s |
| A name's first address drops packets | Nothing in 30 s | After 1.1 s |
| `--password-file <(command)` | `restore --replace` closed the cluster, and then failed | It succeeds |
| 4,096 open files, and a pool that leaks connections | The node exited after about 400 MB of writes, in some runs | It runs on after 600 MB |
| HAProxy's default check | 405 | 200 |

## The log

Lines were written on the thread that logged. The options were these:

- **`tracing-appender`.** It has a lossy queue and a counter. But it drops the newest lines, which
  are a dying node's last words, and it is flushed only by dropping a guard, whereas we end by
  `_exit`, `exec` and `abort`, from any thread.
- **A non-blocking standard error.** The flag is shared with whoever else has the pipe, and does
  nothing for a file on a disk that hangs.
- **A pipe of our own as descriptor 2**, with a thread that copies from it. That would also catch
  what C code writes, but an abort would lose what is still in the pipe.
- **Chosen: a queue of 1 MiB that drops its oldest lines**, in `serve/logging.rs`. The panic hook and
  the error of a failed start use it too. An ending process skips to the newest 64 KiB, and waits
  for 2 s at most. It does not wait for a reader that has been stuck for that long already, because
  its other threads run on meanwhile.

A line now reaches its file a moment after its event, so a test must wait for it. SIGKILL may lose
the last lines. The runtime's own messages about a stack overflow or a failed allocation still go
straight to standard error.

## Names

A dial gave the look-up and all addresses one second together. A longer limit would slow the
recovery from a cut, and several callers have limits of their own, such as the 2 s of a joining
node. So `transport/src/names.rs` keeps each answer, however late, and the next dial uses it. Every
dial still asks anew and waits 200 ms for that, so with quick name servers no answer is stale. An
answer outlasts name servers that cannot be reached, but not "no such name", since the address may
then be somebody else's. The standard library hides that difference, and `dns-lookup` shows it.

`hyper-util` races IPv4 against IPv6 only, and cannot widen a socket's window before it connects.
So `transport/src/connector.rs` races the addresses itself, 250 ms apart. We first forgot the
address that accepts a connection and then says nothing. It wins every race, so an address whose
greeting fails now goes to the back.

## Pipes

Reading the password once would have left `--tls-ca`, which was read for each connection, a node's
`tls_ca`, which is read twice at each start, and SIGHUP, which would block on a named pipe. It
would also have kept `backup --follow` from seeing a changed password. So `read_text_file` remembers
what anything but a regular file gave. A node that restarts by itself passes that on in a memory
file. The environment would have been shorter, but it is no place for a private key.

## Open files

Connections could take nine tenths of the limit, and nothing bounded the rest. RocksDB kept every
table and blob file open, the log kept two descriptors for each file, and the delete schedulers kept
one more for each file of both.

Turning connections away as the store grows cannot work, since idle ones have their places already.
So `transport/src/budget.rs` divides the limit once, and the disk keeps within its share:

| Limit, with the default `max_connections` | Redis connections | The disk | Of that, tables and blob files |
|---|---|---|---|
| 65,536, as shipped | 18,000 | 44,106 | 27,566 |
| 20,000 | 15,651 | 2,235 | 1,396 |
| 4,096 | 2,872 | 512 | 320 |

We first kept 18,000 connections at a limit of 20,000, which left the store about 440 files. A store
may have 1,024 small blob files before it merges any, so that would have slowed nodes that have few
connections.

With `max_open_files`, RocksDB opens only 16 tables at its start, and reaches the others through a
locked cache for good. That was why [we had not bounded it](bugs/H1-blob-files-use-up-the-open-files.md).
But the option can be set on an open database, so a store that fits is opened whole, as before, and
bounded afterwards. A table may now be opened by a read that may not wait. RocksDB 11.12 passes on a
refused read of its index, properties or range deletions, and the read counts as a miss.

The log's files are opened again by name when they are needed. That is safe because no name is used
twice. A writer holds its own descriptor until it has synced.

## A full port

Without TLS the refusal is one write. With TLS it needs a handshake, which costs memory and a
descriptor just when they are short, so those connections have a small bound of their own. The reply
keeps Redis's words, which libraries match. The log says which limit was met.

## S3

A 403 was never repeated. Repeating each for a minute would make a key that may read but not write
take that long to say so. So a refusal is tried four times, and for a minute only once S3 has served
a request that needs the same right. We also found that any outage of over a minute ended `--follow`
during its first backup. It now resumes that backup.
