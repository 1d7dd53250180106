# H8600: an idle worker's credit flooded a busy one

**Who found it.** A review of the design of 0.6.0, by reading.

**How it showed.** In the model of credits, nodes with one worker each overloaded one shard of a leader with four. That worker's queue
reached 13 s, where it should stay near 100 ms. We did not try it on real processes.

**Cause.** A worker had one lane to each node, but each of that node's workers has its own pool. Whichever answered last set the window.

**Fix.** A grant says how many workers its node has, and there is a lane for each of them.

**Test.** `an_idle_workers_credit_floods_no_busy_one_and_a_busy_ones_starves_no_other`.

**Cost.** A grant is one byte longer.
