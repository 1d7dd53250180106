# H1335: a very long pipeline ended as UNKNOWN on a healthy cluster

## How it showed

An outside test of the clients found it. With asyncio, 300,000 pushes did. So did 400 MB of ECHOs in
our own trial with blocking Python.

## The cause

asyncio had 15 s for the whole write. And three packages write a batch before they read, while a
node stops reading at 64 MiB of unread replies.

## The fix

Each write has its own time, and a batch ends at 4 MiB.

## The test

`long_pipeline_reads_replies_before_it_has_written_all` in `clients/tests/cases.py`.

## The cost

One round trip for each 4 MiB, or about 14,000 short commands.
