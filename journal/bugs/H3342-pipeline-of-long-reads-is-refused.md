# H3342: a pipeline of long reads on one tag was refused on an idle cluster

## How it showed

A review of the documents' caveats named it. On five idle regions, one connection pipelined 3,000
`GET`s of a value of 50 KB, and 1,284 of them got `TRYAGAIN`. A read-only user had 1,082 refused.
Writers of the same tag were not delayed.

## The cause

Reads that are pipelined on one tag go through the log with their replies. Once long replies have
found no room there for 2.5 s, the leader refuses the rest, so that they cannot hold up the writes
behind them for minutes.

## The fix

The gateway learns that the replies are long only from the first of them, and by then it has started
thousands. A smaller first window would cost every pipeline of short reads further round trips. So it
takes such a refusal as it takes a reply for which it has no room itself: it drops that read and all
behind it, and sends them again a few at a time. Each further refusal halves their number, and a read
that goes alone is not logged, so this ends.

The first version hung on a key with no tag. A read that was sent again waited for its turn, and
nothing woke the connection when that had come already.

## The test

It is `a_pipeline_of_long_reads_on_one_tag_is_not_refused`.

## The second fix

With four copies on three cores, that test still failed 9 times in 12. The code had two gaps. A command that waited at the door
was taken for one that had begun and might write, so no read ahead of it could be sent again. It now waits for them. And the
first four reads after each round of repeats kept no copy of themselves, which they now do once a connection's replies are long.
With both closed, five copies on three cores passed 15 times in 15.

## What is left of it

A read with a write behind it cannot be sent again, since it would see that write. It is still refused,
which `docs/security.md` lists among the limits.
