# W7607: an EVALSHA passed the EVAL of its script

**Who found it.** An outside test of the proxy.

**How it showed.** With two nodes a region, ioredis's second call of a defined command got `NOSCRIPT`, and was sent again behind later commands.

**Cause.** The two calls had different tags, so they went to different nodes at once.

**Fix.** A call by digest follows all earlier batches while one of them has its source. A node answers an `EVAL` once it has tried to store the script.

**Test.** `a_call_by_digest_waits_until_its_source_is_stored`.

**Cost.** One round trip, for the calls right behind an `EVAL` of the same script.
