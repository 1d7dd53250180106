# W201: a pipelined block saw a key alive, and a later one gone (open)

## How it showed

One of 15,000 schedules failed `Serializable`: 7007529, with `--hostile --flushes`. One block across
shards gave a key 53 ms to live. A later block of the same pipeline found that key alive, and found
another gone whose deadline was 21 ms later. This is a sibling of W1, and the judge that W1 made
stricter found it.

## The cause

The blocks were answered at the same instant, after both deadlines. We infer that they ran as one
batch, whose keys are checked for expiry only before its first request. A deadline that one request
sets is then not held against the next.

## The fix

None has been tried yet. A batch could end at a request that leaves a key overdue. That depends on
the deciding leader's date, so such a decision must take the ordered path.

## The test

`known-issues/W201-pipelined-blocks-see-a-key-past-its-time.py` replays that schedule, and is
expected to fail. Two attempts to show it on real processes did not.
