# A home follows where a player stays

**Problem.** A tag's home picks its three witnesses, and only writes from the home region are sure
to be at the floor. The first write from any other region used to move the home there. A reward from
a match host abroad, a second device's login, or the lock of somebody's trade therefore took the
home away. The player's own next two writes then took the ordered path (150 ms from us-west, where
the floor is 100), and the leader's guard against shared keys could make it 32. The reference
workload never writes a player from abroad, so no benchmark showed it.

## The rule now
A write from abroad only notes its region and the time in the tag's cell, beside the home. A write
from the same region at least 50 ms later moves the home. A write from home erases the note, and one
from a third region replaces it.

- **The note is stored, not remembered.** The old rule kept ten seconds of history in the leader's
  memory. A player who writes once a minute, or whose leader changed, would never reach a second
  write that way. Five more bytes in a cell that the leader reads anyway need no table, pruning or
  recovery. A replayed write leaves no note, which at worst delays a move by one write.
- **It is the second write that moves it,** because the third must already be at the floor.
- **A burst counts once,** so a host that pipelines gold and an item moves nothing. A client that
  waits for its first reply is later than 50 ms.
- **Only a plain command or block that changes a user's key counts.** A refused `SET NX` changes
  only its token. A trade sends a seller's shard two steps from the buyer's region, and a WATCH with
  its EXEC is two writes; each would have looked like a stay.
- **The guard against shared keys is gone.** A guild bank's home now moves whenever one region
  writes it twice running, unless the bank is hot. No home is right for such a key, and the ordered
  path bounds its latency wherever the home is.

Any choice of home is safe, so no safety rule changed. Two scenarios in which one write moved a home
now begin with a visit, and still catch their breaks.

## Measured
In simulated time on the reference topology, with one client session a region: 2,000 writes/s for 40
s among 14,000 unevenly active players, one seed. `cargo run --profile sim -p onetrip-sim --example
home_latency` repeats it. The figures are the p99 of players' writes from their own region, in ms
over the floor, and in brackets the percentage that were more than 10 ms over.

| | | us-east | us-west | eu | asia | sa |
|---|---|---|---|---|---|---|
| No writes from abroad | before | 1.7 (0) | 1.8 (0.3) | 1.7 (0) | 1.7 (0) | 1.7 (0) |
| | after | 1.7 (0) | 1.7 (0) | 1.7 (0) | 1.7 (0) | 1.7 (0) |
| One player in ten written from abroad | before | 1.8 (0) | 50.8 (2.7) | 11.1 (2.6) | 11.0 (1.9) | 6.2 (0) |
| | after | 1.8 (0) | 1.8 (0.4) | 1.8 (0.4) | 1.8 (0.5) | 1.8 (0) |
| Lobbies | before | 1.9 (0) | 51.0 (5.1) | 11.2 (3.8) | 11.2 (4.9) | 6.4 (0) |
| | after | 1.8 (0) | 1.8 (0.3) | 1.8 (0.2) | 1.8 (0.4) | 1.8 (0) |
| Both | before | 1.8 (0) | 51.2 (7.2) | 11.4 (7.2) | 11.4 (7.3) | 6.4 (0) |
| | after | 1.8 (0) | 1.9 (0.9) | 1.8 (0.6) | 1.9 (1.0) | 1.9 (0.1) |

With both kinds the margin is thin: just under 1% of own writes are still slow. We expect those to
be true conflicts with a reward that is not yet committed, and two strays in a row from one region,
but have not counted them apart.

The price is that a mover's second write is no longer at the floor. Of movers' third writes that
came at least a second after the first, these were more than 10 ms over the floor, in the order of
the table: 1 of 120, 6 of 122, 2 of 86 and 5 of 77, against 0, 2, 4 and 4 before. That can happen
when the second write falls within 50 ms of the first, when the third follows before the move is
committed, and when a stray write comes between.

On real processes the same traffic is `scripts/bench-in-ram 20000 15 --nodes-per-region 3 --
--abroad 0.02 --lobbies 0.1`. In one run of 12 s on a quiet 32-core machine, players' own writes
were 5.1 to 5.7 ms over the floor at p50, and 10 to 17 at p99. The reference workload there is 5.3
to 5.7 and about 10, so the targets of 4 and 10 are missed with or without this traffic, which adds
up to 7 ms at p99. A mover's third write was 5.2 to 5.8 ms over the new floor at the median.

## Considered, not built
- **A timer that moves the home after a second with no write from home.** One stray write to an idle
  player would move it, and most players are idle.
- **Noting the old home as the visitor after a move,** so that a wrong move is undone by one write
  instead of two. It would also let one late reward from the old region undo a right move.
