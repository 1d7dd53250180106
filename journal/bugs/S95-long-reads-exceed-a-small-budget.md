# S95: pipelined long reads take a small node past its budget (open)

## How it showed

Sixteen read-only connections that pipelined reads of 1 MB took a node with `memory_mb = 256` to
between 290 and 320 MB. At b542b10 it took 329 MB. With 512 MB the reads fit.

## The cause

It is not known. The connections' own buffers are within their budget, by reading.

## The fix

The fixes of S12 and S94 did not cure it, and nothing else has been tried.

## The test

`known-issues/S95-pipelined-long-reads-exceed-a-small-budget.py` shows it, and is expected to fail.
