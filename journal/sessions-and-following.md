# Following: a session's own writes never conflict

**Problem.** A player's second write arrives while the first is still pending at the witnesses (a
record lives for about 130 ms after its write is acknowledged, and for the whole of a log stall). In
textbook CURP it conflicts with its own predecessor. One reference write in five is back to back.

**Options.**

1. *Each request names its newest earlier write until it knows that one is committed; a witness
   accepts if its newest record on the key is the one named.* This was the starting design. Working
   through it showed two false conflicts that it leaves. The client can learn of a commit before a
   far witness does (direct acks reach asia's gateway at 160 ms, the commit index reaches asia's
   witness at 240), so it stops naming a write that the witness still holds. And a witness that was
   not sent one write of a chain refuses the rest. It also needs a rule for the chain behind a write
   that is given up. Not built.
2. *Never give a write up.* The caller gets UNKNOWN after 10 s, but the client keeps retrying. Then
   a session's writes to one key always take effect in sequence order, which is also the order of
   replay, so a witness needs to compare only sessions. A request names only its newest
   **incomplete** write per key, and the client keeps no state for completed ones. Built.

Option 2 costs memory while a shard is down, which admission bounds. It leaves one case: the client
dies, and a witness holds a write whose predecessor nobody has. Refusing just that write would let
the predecessor, arriving late, overtake its successors. So after 5 s the leader closes the whole
session by a log entry.

A side effect: the witness's index needs no copy of the keys, just a 24-byte pointer to the
session's newest record on each, checked against that record's bytes (`witness/pool.rs`).

## Terms

The client counts answers only for the term of its current view, and starts again when the view
changes. "Same term" and "what it follows completed in that term or earlier" then hold by
construction instead of by comparison. The price is that an accept that overtakes its view is
wasted.

## A retried read must not see what was pipelined behind it

`GET k; SET k v`: if the GET is lost and retried, the old value is gone.

- Hold the SET until the GET is answered: a round trip between pipelined commands. Ruled out.
- Fail the GET when it may have been overtaken: errors at each failover, for a request that did no
  harm.
- **Log a copy of the GET (a logged read) when the SET is submitted, and have the SET follow it.**
  The plain read still races it and normally wins. Chosen. It costs a log entry only when one
  connection has two commands in flight on one key and the first is a read.

Logged reads form a chain on their key, and everything on that key used to follow its end. Behind
one connection's 600 GETs of 1 MB, another's STRLEN so waited 4.7 s (0.15 s now; one run each), and
`a_bad_client_is_cut_off_and_others_carry_on` sometimes failed at the 10 s limit. A read of one key
now passes other connections' logged reads. Just not following them would be wrong: the leader takes
a session's own earlier write as proof that conflicts are waited for. So the read also counts as
begun before them. Writes still wait, since witnesses rely on a session's order.

## Reads that meet an uncommitted write

The starting design held them at the leader until the write commits, which costs up to the Raft row
(240 ms from asia) and needs a queue. Instead the leader answers at once with the index of a fresh
entry, and the read completes by direct acks (160 ms from asia). Repeats of logged writes use the
same mechanism.
