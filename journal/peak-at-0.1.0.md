# Release 0.1.0 at peak load

These figures come from the evaluation of commit 063d21b that opened the work on 0.2.0. They are the
baseline for the work on cost and on failures. No run gave a wrong answer. Latencies are of players'
writes, in ms over the floor.

Each row is one run of `scripts/trial --rate 600000 -- --connections 1000` on forty shared 8-core
machines, whose hosts took 1 to 38% of their time.

| Run | Outcome |
|---|---|
| Steady for 60 s | p50 27 to 45 by region, p99 in the median second 78 to 161, and 2,416 requests refused. A write cost 153 µs and 3,684 bytes between regions. |
| A leading node loses power | 68,402 requests refused, and the slowest write took 9.1 s. |
| It returns after 20 s | 242,156 requests refused, and the slowest write took 17 s. |
| Twice the rate for 10 s | 4.9% refused. Connections were still being lost 30 s afterwards. |
| All forty lose power, at 30,000 writes/s | Writes paused for 5.6 s, and nothing was lost. |

On one 32-core machine, three runs of `scripts/bench-in-ram` at 100,000 writes/s took 188, 185 and
175 µs a write. With 140,000 offered they completed 48,000, 118,000 and 66,000 a second, so overload
lowers the rate.
