# D1409: `restore --match` repeated a block after its token had gone

**Who found it.** An outside test of the operator's tools.

**How it showed.** With `once_ttl_s` at 60 and a node that fell silent, a list of 5,000 came back
with 7,000 elements.

**Cause.** The tool waited two minutes for an answer, and relied on the cluster's life of tokens.

**Fix.** Its tokens ask for ten minutes, and it sends no block more than five minutes after its
first try, by a clock that counts sleep.

**Test.** `a_blocks_token_asks_to_outlive_its_repeats` checks the token's life. The whole fault takes
over two minutes, and was tried with a link that falls silent.

**Cost.** Where `once_ttl_s` is under 600, each block keeps a token in a cell of its own.
