# D2400: an element was lost if a fault outlasted its token, its loan or its put-back

## How it showed

A reading of the fix of [D1205](D1205-long-cut-loses-an-element.md) found it. There was no receipt
for a first try, or if the leader's node failed too. A put-back was also dropped after ten minutes
of a cut or a closed tag. The first case then showed on real processes.

## The cause

Tokens and loans went by timers that knew nothing of who still needed them.

## The fix

A drawn token and a loan name their nodes. The sweep renews them while such a node is unreachable or
a tag is closed, and once more afterwards. A gateway persists for 30 days.

Giving all of them a long life, to be cut short once the reply is written, would have cost a write
and a month-old timer for every pop.

A token that callers may repeat under keeps its own life, as ONCE promises. Beyond 20,000 pops in
doubt on one node, further ones persist for ten minutes, which bounds the memory.

## The test

`an_element_goes_back_after_a_cut_that_outlasts_its_pops_token`, and
`a_loan_and_a_drawn_token_last_while_their_node_cannot_come_for_them`. No cut of over ten minutes
was run on real processes.

## The cost

The tokens of plain pops are no longer packed, so each takes two cells. A loan has up to 11 more
bytes, and a put-back's token lives for 30 days.
