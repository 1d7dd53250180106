# Reads that bring more than their connection can hold

## The problem

A batch of 10,000 reads of 20 kB lost its connection in 9 sends of 10, with `memory_mb` at 2,048, although its
client read at full speed. Each repeat met the same end. A connection stops taking commands when its buffers
are nearly full, but by then all these reads had been started. Their replies came faster than one socket took
them.

## The options

| Option | Verdict |
|---|---|
| Begin with a few reads, and learn the replies' size | A window that is safe for values of 1 MB is about 60 reads. Every longer pipeline would take another round trip between regions, though its replies are nearly always short. A connection that has had short replies is misled anyway. |
| Spare a connection that is reading | Nothing would bound the memory. Sixteen thousand reads can bring 16 GB. |
| Answer `TRYAGAIN` for what does not fit | A plain library repeats nothing, and a package would send the whole batch for each roomful. |
| Drop what does not fit, and read it again in its turn | Chosen. A pipeline that fits takes no further round trip. |

## The rules

A read behind four others keeps its command. When the user's budget is tight, the long replies beyond a
sixteenth of it are dropped, and the connection takes no new command until they have been read again. Their
sizes are then known, so they are sent a roomful at a time. While the client leaves output unread, replies
stay where they can be dropped. A client that then reads nothing is closed after 5 to 10 s. With the usual
minute, it kept its user's other connections short of room for that long.

A read under a token gets its first reply again, so it can always be dropped. That covers a batch's reads
unless they are its last. Any other read would see a later state. It is dropped only if nothing but reads
follows it, and those are dropped with it, or an earlier read could show a later state than the next.

So a plain pipeline can still be closed if it has a write behind reads that overflow its budget. So can one of
scripts, or one on a connection with a client-side cache.

## The result

The report's five sends each got all 10,000 replies, in two runs. The test is
`long_reads_wait_for_room_and_see_no_later_write`. The copy of each deep read's command costs an allocation,
which we have not measured.
