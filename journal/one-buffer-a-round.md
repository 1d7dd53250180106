# Requests as slices of one buffer: a design

This is not built. It is the next step after [one kind of thread](one-kind-of-thread.md), and the
savings are estimates.

## The problem

In the shape of forty machines, a write and its read take 55 allocations and 218 copies of 128 bytes
or more. Copying, allocation, the gateway, links, the client and the worker's loop come to 65 µs of
137, and no caller has over 1.2 µs of the first two. Most of that is waiting for memory, since each
small allocation is a cold line. So mending one caller at a time [gained 3 µs](cost-of-the-workers.md).

## What the rounds give it

Within a round, reading ends before work begins, and work ends before links are written. So what a
thread has read is immutable while workers use it, whichever thread they are on, and most of it is
dead when the round ends. The end of `Shift::work` is the one place where output is handed over.

## The design

1. **A runtime reads all its sockets into one block for each round**, of 64 KiB or more. A request is
   a range of that block. Only one that is cut short by the end of a read is copied, to its connection.
2. **The gateway writes each command once, in the form in which it travels**, into a second block,
   with gaps of fixed width for the date, the stamp and the options. Today `dated`, `allow_jobs`
   and `set_stamp` may each make a new program. `Dispatcher::pass` needs no exclusive lock, so the
   connection's task can fill the gaps and append the order to its worker's list at once. The intake's
   list and task then go.
3. **An inbox takes one reference to a block for each round**, with a list of ranges, and not one
   for each piece of a frame. Counting references is 3% of the workers' time.
4. **A link's queue is a list of ranges**, which the round's last thread checksums and encrypts
   straight from the blocks. A write that goes to a leader and three witnesses is then encoded once.
   Today each copy goes into a batch, then into the link's buffer, and then into a TLS record.
5. **A witness's record is the range that arrived.** It is copied once into the arena, which it
   outlives the round in, and the log's batch points there until the sync has ended.

## What must not go wrong

- **A range keeps its whole block alive.** A session holds a request for a round trip, or for seconds in an
  outage. Blocks of one round die together, as a rule. But a request that is still there after two
  ticks must be copied out, and budgets must be charged for whole blocks until then.
- A worker that is set apart, a stuck thread and a slow log all outlive their round. So a block is
  freed by its count of references, and never merely because its round has ended.
- A block holds several users' requests. Nothing may be sent from it but by a range that was parsed.
- No form on the wire needs to change but the gaps, which must wait for a new version.

Steps 3 and 4 stand alone, and should come first: they touch neither the gateway nor the protocol,
and will show whether the estimate of 25 µs holds.
