# O7756: packets that overtook each other counted as lost

**Who found it.** An outside test of links, with real packets.

**How it showed.** A link that dropped nothing was reported as losing several packets in a hundred.

**Cause.** The library took a packet for lost once three later ones had been acknowledged.

**Fix.** Only time shows a loss: one and a half round trips. A round trip and a quarter still gave 1% on a busy
machine.

**Test.** `packets_that_overtake_each_other_are_not_lost`.

**Cost.** A loss that parity cannot repair is sent again up to half a round trip later.
