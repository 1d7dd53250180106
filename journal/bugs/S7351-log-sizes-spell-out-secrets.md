# S7351: the sizes of the log's packets spelled out secrets

**Who found it.** Outside tests of links, which saw only the lengths of packets.

**How it showed.** With TLS, a stranger read eight characters of another player's token, once from a set's member and
once from the end of a value.

**Cause.** Abridged entries left out what a name shared with another, and any end of a value that the request also
had. A first fix still matched whole values, and names up to a colon. Every entry also left out the bytes of a token's
hash that equalled the last token's, and a reply that equalled another client's.

**Fix.** Under TLS no name shares anything, and a value is referred to only by its place among the arguments of a
command that stores it. A token's hash and another write's reply are never compared. [Safe sizes](../safe-sizes.md)
has the options.

**Test.** `no_size_depends_on_how_much_of_a_guess_is_right` plays fourteen stories with four guesses each, and
compares the length of every message.

**Cost.** Under TLS, more bytes between regions, above all for values that scripts store. The reference workload sends an eighth more.
