# From when a time to live counts

## The problem

A time to live counted from the time in its request, or from 2 s before the leader's date if that was later. Keys expire by
the leader's date. So a lock of a second that had waited for a second [was born expired](bugs/O7400-keys-are-born-expired.md).

The request's time is there for the fast path. A new leader replays a write from the witnesses, must come to the same reply,
and does not know when the old one ran it.

## The options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Always count from the leader's date, on the ordered path. | It is exact, but every `SET EX` of a session would lose its single round trip. |
| Count from the leader's date, and let a replay count from the request's. | A fast write behind it may have found the key alive between the two ends. Its replay would not, so an acknowledged write would be dropped. |
| Give the request a new time whenever it leaves a queue. | It also waits in sessions, links and the leader, where a witness may have it already. |
| Lower the 2 s to a part of the life, and count from that limit. | It keeps deadlines in order, but every late write loses that part. |
| Count from the leader's date unless the loss is small. | Chosen. |

The loss may be 250 ms, which covers the ways between regions, and an eighth of the life. So a lock of a second is still fast from 125 ms
away. A decision always counts from the date, and so does a write that has just had its key expired.

The rule is the leader's alone. It sees that a run has given a late span, and runs the request again with all its spans
counting from the date, so a block has one date. A write that is over 250 ms old is run that way at once, or overload would double
the work. A replay keeps the old rule. Whatever completed by the fast path has the same result under both, so there is no new
`Release`, and the rule holds beside 0.5.0 too.

A jump from the request's time to the date could turn the order of two deadlines round, if the write behind a late one is in time.
So the leader remembers that date for the tag, and later writes count from no earlier.

## What it does not give

A fast write still loses its way to the leader, within those bounds. A replay cannot tell whether its write had completed, so it
takes effect as of the request's time, though its caller may be answered only after the election.

A script across shards whose fields are named after the time runs by a steady time. Its spans count from that while they lose
under an eighth, and up to 2 s, since a field that is named after a deadline would otherwise be another in each try.
