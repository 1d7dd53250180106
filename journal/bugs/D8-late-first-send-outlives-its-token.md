# D8: a first send that was held up ran after its token had gone

## How it showed

A purchase under `ONCE` was sent to a node that was cut off, paused or about to die. The application
repeated it at once through another node. The first node came back after the token's life, and its
copy ran too: a wallet went from 100 to 70 to 40 gold.

## The cause

Nothing bounded a send's age. Clients resend for ever, witnesses offer orphans of any age, and a
gateway that resumes reads whatever is in its sockets.

## The fix

Every send under `ONCE` is stamped with its shard's age, and is refused through the log once the
shard has dropped a token whose life ended at that stamp or later. [The
protocol](../../docs/protocol/retries.md) has the rules. These were the
choices.

- **Lateness goes by the drops, and not by the present age.** The age runs on during recovery, so a
  completed write could be too old at its replay. The drops stand still until the barrier.
- **Clients hear only committed ages.** An idle leader counts on without logging, and its successor
  starts from the log. A stamp from the first would be far in the second's future.
- **Tokens are kept for a grace beyond their life.** Without it, an application could have repeated
  for only a part of the life that was promised.
- **A transaction is judged where its token is.** The ages of two shards have nothing to do with each
  other, so a lock carries the stamp if the token is among its keys.
- **A gateway dates its input, and does not drop it.** A beat on each network thread bounds how long
  input has waited unseen, and the kernel says how long a connection waited to be accepted. Only a
  connection whose socket may have been full for half a grace is closed, at its next `ONCE`, since
  more old sends may be waiting in the sender's kernel.
- **An age is logged ahead of a drop, and not at a fixed rate,** so an idle shard's log stays idle.

Since 0.6.0, our own clients [say when they sent](../held-sends.md). From any other client,
a send that is delayed before it reaches the gateway's machine is out of a server's reach. The
gateway gets the same bytes at the same time as it would from an application that uses the token
again after its life, and that must run. A machine that is suspended takes no packets, so what is
sent to it meanwhile is such a case. If its monotonic clock stops too, a gateway also underrates the
wait of what it had not yet stamped. [The
documents](../../docs/redis-differences.md#two-more-errors-and-once) say so.

## The tests

The scenarios whose names begin with `late_send`, `late_orphan`, `late_record`, `late_lock` and
`late_decision_does_not`, with `send_that_waits_for_its_stamp_is_not_made_younger`,
`stamp_goes_by_a_committed_age` and `completed_write_is_replayed_after_its_grace`, each fail under
one of six new breaks. One random schedule in ten now keeps tokens for 8 s, and holds one gateway's
sends back for 8 to 16 s, which is the second half of T3. The test
`sends_that_lay_in_a_paused_nodes_sockets_do_not_outlast_their_tokens` covers the sockets.

## The cost

- Tokens are kept for 11 minutes by default, so they take a tenth more memory and disk.
- A write under `ONCE` is 6 bytes longer, and takes its shard's lock in the client once more.
- Each client asks each shard's leader for its age: four times a second while it sends under `ONCE`,
  and otherwise every 7.5 s by default.
- A client's first send under `ONCE` to a shard may wait for that answer. A gateway that has not
  reached the leader for half a grace refuses such sends, even if it could forward them.
- The wire version is 11, and the data folder's format is 8.

## The review

A review followed a send through sockets, forwarding, witnesses, locks, early and staged decisions,
replays, flushes and restores. It found that the fix failed when two sends of one token asked for
different lives, which is [D120](D120-late-send-with-a-longer-grace-runs-again.md), and that some
healthy sends were refused, which is [H121](H121-new-sends-are-refused-as-late.md). Under TLS, a
gateway took some old sends for new, which is [D123](D123-tls-makes-a-held-send-look-new.md). It did
the same on a connection that it accepted late, which is
[D124](D124-late-accept-makes-a-held-send-look-new.md).

A second review sent 25,000 orders to real processes, with a life of 2 s, as commands, blocks and
scripts on one shard and on several. Nodes were paused, cut off and killed for up to 14 s, disks
hung, the log stalled, clocks stepped and `once_ttl_s` was changed. No order was paid twice or in
part, none that got only `TRYAGAIN` was paid, and all repeats got the first reply.

A third sent 10,000 orders with a life of 3 s, most of them to regions of two nodes, which forward.
First sends lay behind other commands, and in nodes that were then stopped or removed. It also
repeated 11,000 orders after restoring backups that were taken under them. None was paid twice. With
the programs of b542b10, the first check found 486 of 1,396 orders wrongly paid.
