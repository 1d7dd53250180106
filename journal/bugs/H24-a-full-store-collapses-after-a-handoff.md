# H24: a full store refused requests after a handoff (open)

## How it showed

On five machines, with memory at half the data, 1.2 million requests were refused after 740 s. [The
run](../big-data.md) has the details.

## The cause

Slow leaders handed off to ones with colder caches. The silence that began it is unexplained.

## The fix

None has been tried yet.

## The test

None. A smaller imitation on one machine had 71 handoffs, and recovered.
