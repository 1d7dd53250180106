# W7609: a watched block that had failed ran unwatched when it was sent again

**Who found it.** An outside test of the proxy.

**How it showed.** A watched `EXEC` got `TRYAGAIN` after a long outage. Its client sent the block again, and spent gold twice.

**Cause.** A node keeps such a watch for the next block. The proxy ended it.

**Fix.** The proxy aborts the next block if it shares a tag with the failed one, and no `WATCH` or `UNWATCH` has come between.

**Test.** `a_watched_block_that_has_failed_does_not_run_unwatched_when_it_is_sent_again`.

**Cost.** That block is aborted even if nothing has changed, as after any lost watch.
