# The door: waiting in the sockets, and refusing in one place

## The problem

Release 0.5.0 refused work for load in four places: the shards' limits before parsing and again after
it, the gateway's shedding, and a rule for pipelines in an outage. Bulk loads needed shares, counts and
exemptions to get past those, and were still refused in four known ways. A refusal said nothing of when
to return, so 75,000 writes of excess drew 980,905 refusals. The oldest repeats went first, so new
requests were refused for as long as the debt lasted. And a `BATCH` was built in full before it was refused.

The leaders' credits now say how much room each shard has. This entry is about what a gateway does when
there is none.

## The design

`crates/gateway/src/door/` has the rules, and `session/waiting.rs` asks them.

- A command that finds no room suspends its connection, which is then not read.
- Connections are called in order, for 16 commands each, and users take turns.
- Waiting for seconds begins a *debt*. A new command then waits for 200 ms while others like it are being
  refused, and otherwise for a second. A repeat takes only spare room, or one place for each 32 that others
  take, and is otherwise refused at once.
- Each refusal books a place in an imaginary queue that moves as fast as commands pass, and names that time.
- A loader, or a connection that has never sent a token, may not repeat. It waits until its write's time is nearly up.

## The options

These were weighed on paper, and only the chosen one was built.

| Option | Why not |
|---|---|
| Call connections by the age of their oldest command | One connection with a deep backlog would always be first, and in a debt its neighbours would be refused with it. |
| Let repeats wait for spare room | A repeat would hold up the new commands behind it on its connection. |
| Look at the raw bytes, as 0.5.0 did | That needs a second parser, which cannot see wide commands, long values, functions or blocks. Splitting a request into words allocates nothing, and the cost lay in what came after. |
| Name a time that grows with the debt's age | All the refusals of a surge's end would name the longest time, and the room right after it would go unused. |
| Name the exact time | The Rust client of 0.5.0 keeps each distinct text for good, up to 256. Six times that double, each stretched at random by up to as much again, cover the same span. |
| Refuse whoever has had a full socket for seconds | That would show the queue at a sender with few connections, but a loader that sends tokens looks just the same. |

## What failed

- A batch is refused only at its beginning, and takes its places only as each round ends. So one
  connection could keep finding room to begin and wait in the middle, and none of its batches was refused
  until their input was a minute old. A wait in the middle now counts against the next batch.
- Repeats first had one place for each eight of the others'. But half of those are reads, and the repeats
  were writes, so they added a quarter to the rate of writes. At 85% that alone kept new requests refused.
- A debt first began after 2 s. When a leader died at 70%, its successor was short for 4 to 5 s, one
  region's wait passed that, and the slowest write then took 12 s. It now begins after 3.5 s, or once 32
  connections have been late for 9 s on end. That second rule comes from arithmetic alone: at 85%, a queue
  of 3 s takes 20 s to drain.
- After a threefold surge, 600 to 4,400 new requests a second were still refused while 10,000 repeats were
  served. A shard's room can be spare while the gateway's thread is not, so repeats now yield for 300 ms
  whenever a new command has waited. That left 40 to 2,800 a second, and the leading region the slowest.
- That region's thread also runs the leader, and so makes few passes, each of which called only 64 of its
  hundreds of connections. A pass now calls up to 256 while they have little input. The region's median
  then equalled the others', where it had been about twice theirs, and 0 to 1,900 a second were refused.
- What remained was any hiccup of 200 ms, so that patience now holds only during the surge itself. Each of
  these three steps has one run, on cores of which others took 27 to 43%, so trust only their direction.
- Through `BATCH`, the leading region's median then stayed at 1.5 to 15 s. Its thread's rounds were long
  (input waited 60 ms for one), and 1,024 commands a pass let only 7,600 a second in. Queued connections may now
  have half of the time between passes. In one run, that median was 0.3 to 1.2 s.
- Loaders that send `ONCE` were refused like players: 24 of them had 8,721 and 40,414 writes refused when a
  leader was killed. 48 KiB within 250 ms of being idle now mark a loader. Taking any deep backlog for one
  was wrong, since a stall of the node gives players one too.
- A socket holds about 128 KiB, and a backlog beyond that waits at the sender, where the node cannot see
  it. One connection of quick commands is therefore slowed down and never refused, whatever it offers.

## Measurements

`redis-cli --pipe` loaded 200,000 tagged keys of 100 bytes from eu, on five regions and ten shared cores,
in 3.1, 3.1 and 3.1 s. Release 0.5.0 took 8.7 and 8.4 s in the same sitting. A connection may now have a
sixteenth of all connections' buffers under way, where it had half of one shard's memory.

A refusal in a deep pipeline took about 1.3 µs under `ONCE`, and 3.2 µs as a `BATCH` of one command, by
the samples of a profile. Release 0.5.0 took 1.0 and 6.0 µs by its threads' clocks, at 32 to a packet.
