# O8107: joined reads were refused on an idle cluster

**Who found it.** An outside test of the core.

**How it showed.** Four costly reads of one tag were pipelined, and a fifth command came 20 ms later. All four got
`TRYAGAIN`. Release 0.6.0 answered them.

**Cause.** The four were joined into a block, which met a limit. They could not be sent apart any more, since they would
have seen a later state than their follower.

**Fix.** Joined reads are sent apart as soon as a follower comes, and ahead of it. So they are never refused for having
been joined. Having the gateway read again would have helped only with reads behind them, and holding the follower back
would have cost it a round trip.

**Test.** The scenario `joined_reads_that_meet_a_limit_stay_in_order`, which used to expect the refusals.

**Cost.** Reads that are followed within their round trip run twice, and are answered about when their follower is. A
line's reads are then not joined for the rest of that second, so a busy line is logged as in 0.6.0. This was not
measured.
