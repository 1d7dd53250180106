# H3342: a pipeline of long reads on one tag is refused on an idle cluster

This bug is open.

## How it showed

A review of the documents' caveats named it. On five idle regions, one connection pipelined 3,000
`GET`s of a value of 50 KB, and 1,284 of them got `TRYAGAIN`. A read-only user had 1,082 refused.
Writers of the same tag were not delayed.

## The cause

Reads that are pipelined on one tag go through the log with their replies. Once long replies have
found no room there for 2.5 s, the leader refuses the rest, so that they cannot hold up the writes
behind them for minutes.

## Why it is not fixed

The gateway would have to hold the pipeline back, as it does a [bulk load](H2607-bulk-loads-are-refused.md).
But it learns that the replies are long only from the first of them, and by then it has started
thousands. A smaller first window would cost every pipeline of short reads further round trips. No fix
has been tried.

## The test

`known-issues/slow/H3342-pipeline-of-long-reads-is-refused.py` is expected to fail.
