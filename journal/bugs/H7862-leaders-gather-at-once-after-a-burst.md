# H7862: Leaders gather at once after a burst

**Found by** our own benchmark of large values. It is open.

**How it shows.** At 5,000 writes a second, eight seconds have a p99 of 2 to 5 ms over the floor, and the ninth one of 120 to 260.

**Cause.** Creating the players is a burst, which spreads the leaders. After a lull of the same length they all return in one instant.
[The measurements](../starved-threads.md#large-values) rule the size of the values out.

**What would fix it.** Leaders could gather only for trades, since they otherwise gain about 2 ms by it. That has not been tried.

**Test.** There is none. `scripts/results --measure` shows it.
