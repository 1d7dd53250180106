# O3522: The packages' page misled about a write that was given up

**How it showed.** A reader of the code suspected it. Behind a load balancer, an asyncio program
cancelled a `SET` that lay in a cut-off node, and set the key again through another. When the cut
healed, the first value came back. Plain redis-py did the same.

**Cause.** A write without an answer may take effect until its deadline, as PROMISES.md says, and only one
connection's commands keep their order. But the page said to read the data after `UNKNOWN`, and did not
say when.

**Fix.** The page says when. That time holds only since the packages reset a connection that they give
up ([D3580](D3580-write-that-was-given-up-lands-late.md)). They cannot shorten it: they know nothing of
keys, so they would have to hold all of a client's writes for a whole timeout after any call was
cancelled. No command can call a write back from a node that is cut off, unless it is sent with the same
token and words, which runs it.

**Test.** None for a write that has reached a node, since no promise is broken. D3580 has the others.
