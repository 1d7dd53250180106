# Why a surge closed connections, and how soon repeats should return

## The problem

[Earlier runs](paying-the-debt.md) used nodes of one core, and tokens with their usual life. Nobody had run
`scripts/bench-in-ram` with a fourfold surge since credits came in. With the generator of 0.5.0, which ignores
`retry after`, that run did not end within 100 s. On nodes of one core the slowest write took 39 s.

## What we found

- **The door let input wait for longer than a connection survives.** That script keeps tokens for seconds. A
  connection is then closed once 8 KiB of its input have waited for 2 or 3 s, but the door's patience was 3.5 s. The
  generator took each closing for a dead node, turned to other regions, and ran out of files.
- **Repeats passed for bulk loads.** 48 KiB within 250 ms marked a loader, which is never refused early. Counts at the
  door showed up to 4,000 such commands a second taking ordinary places, four times the repeats that waited their turn.
- **One refusal kept a node in a surge** for 500 ms, with a patience of 200 ms, which brought the next refusal.
- **Repeats stayed away while there was room.** They were told to return as fast as commands passed, and so
  came more slowly the fewer had come. An absence was up to 16 s.
- **Refusing was not the main cost.** The kernel had 20% of the busiest node's samples in a surge, and 19% after it.
  No function had 7%. Requests completed during a surge were about as many as after it, but more of them were reads.

## The changes

1. The door's patience is at most half of the wait that can cost a connection.
2. During a debt, a burst with tokens marks no loader. A real loader that sends tokens may then be refused too.
3. A surge lasts only while there is a refusal for each 16 new commands that pass.
4. Refused commands are told to return 100 µs apart, and within 8 s. The measuring of rates is gone.
5. Repeats behind a refusal gather for 100 ms, and within a connection's share a refusal counts only by its time.
   The rule that repeats yield after any late command is gone, since gathering would always set it off.
6. A leader's least share of repeats is 1.6%, and was 4%.

**Their gains were not measured one by one.** Each row below is one run on 32 cores that ran nothing else.
"Plain" builds have neither link-time optimisation nor a profile, and complete half as much on one core. No answer was wrong.

## One machine

These are `scripts/bench-in-ram RATE 21 --set memory_mb=12000 -- --surge 3..11 --surge-factor 4`. The rate of 90,000
is about all that a plain build carried on those hosts. The last two rows had another host than the first four.

| Build | Generator | Rate | Writes a second, seconds 6 to 11 | New requests refused, 7 to 10 s later | Lost a connection, or unsent |
|---|---|---|---|---|---|
| 0.5.0, release | 0.5.0 | 90,000 | 93,000 | 80% | 130,000 |
| Before, plain | 0.5.0 | 90,000 | it did not end | | |
| With early forms of 2 to 5, plain | 0.5.0 | 90,000 | 93,000 | 5% | 4.7 million |
| The same | ours | 90,000 | 51,000 | 17% | 4.7 million |
| All six, plain | 0.5.0 | 90,000 | 57,000 | none | 1.5 million |
| All six, plain | ours | 65,000 | 123,000 | none | none |

So closings remain when the steady load alone fills the machine. Only a better bound on what a socket surely holds would end them.

## Nodes of one core

The load was 17,000 writes a second, and 4.29 times that for 5 s. That is about 85% of a plain build's capacity, and half of
a release build's. Rates are in thousands a second.

| Build | Writes and reads in the surge | New requests refused a second, 3 to 11 s later | Slowest write, s |
|---|---|---|---|
| 0.5.0, release | 30.8 and 25.8; 31.4 and 26.8 | 19,003; 10,401 | 17; 15 |
| Before, release | 37.5 and 40.4; 34.3 and 37.4 | none; none | 24; 26 |
| Before, plain | 16.0 and 19.1 | none | over 31, and 36 on a busy machine |
| All six, plain | 18.7 and 22.0; 16.8 and 19.2; 17.3 and 19.8 | 3,387; 3,984; 1,057 | 26; 29; 28 |
| Before, plain, repeating as 0.5.0 did | 17.9 and 20.0 | 14,233 | 27 |
| Early forms of 2 to 5, repeating so | 17.5 and 20.0 | 3,141 | 29 |

**That is a trade.** With little to spare and clients that obey, the slowest write is sooner, but new requests are refused
where one earlier run had none. With clients that do not obey, a fifth as many are. We kept it for the second case, and for the runs above.

These variants, with absences of up to 4 s, changed nothing clearly in one run each. All completed 16,000 to 18,500 writes a second.

| Variant | New requests refused a second |
|---|---|
| None, in two runs | 3,794; 3,446 |
| The pool's rate follows what is run while it has a queue, and does not only fall | 3,123 |
| No refusals at once in a surge | 2,918 |
| Sessions hold 400 ms | 4,180 |
| Workers take portions four times as large | 3,879 |
| The share of repeats rises twice as fast | 5,042 |
| Absences of up to 2 s, and twice the turns for repeats | 6,609 |
| No share of repeats, so that they take all spare room | 10,094 |

A trace on a busy machine showed a pool's rate falling to a third of what its worker ran, and the queue then empty for a
second. The second variant is meant for that, and had the best drain, but one run is too little.
