# W3001: slow links gave a script with a short chain a final error

## How it showed

A test of the fix for [H1901](H1901-chain-across-shards-never-succeeds.md) had a script follow 20 fields
through large hashes, which took 4 s. With the links 150 ms slower, it was told that its chain does not fit
in the timeout. Its `ONCE` token kept that error after the links were well. Release 0.4.0 has no such error.

With `local_reads` and a timeout of 3 s, a chain of six fields also failed at every send.

## The cause

The gateway judged a chain by the time that its tries had taken, and a fault adds to that. It cannot know
how much of a chain is left, so after ten slow tries a chain of 20 looked like one of 400. With `local_reads`,
only 1.15 s of such a timeout is usable, and each repeat began again from nothing.

## The fix

That error is gone, and running out of time gives `TRYAGAIN`. The gateway keeps what the job has learned
for a minute, and a repeat goes on from there (`transaction/progress.rs`). So a chain that is repeated at one node
either runs, or reaches the limit of 1,000 tries that 0.4.0 documents, which now counts over all its sends.

We did not lower that limit to what fits in one send across oceans, which is about 40. That would refuse
chains that 0.4.0 runs among near regions.

## The test

`crates/sim/tests/chains.rs` has both cases, and a chain beyond the limit.

## The cost

A long chain takes several sends, and locks its keys in each. A node keeps the progress of 32 requests.

## What a test of the fix found

A repeat still asked for the fields that its first send had read. If those had grown past the limit
meanwhile, it was refused for good, though it no longer needed them. A resumed job now starts afresh
once before it is refused. The test is
`a_repeat_is_not_refused_for_fields_that_have_grown_and_that_it_no_longer_reads`.
