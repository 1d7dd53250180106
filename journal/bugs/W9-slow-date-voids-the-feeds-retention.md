# W9: a node with a slow date gave out cursors that were soon void

## How it showed

A cursor from a node whose date was two hours slow got `FEEDGAP` within a minute, where an hour is
promised.

## The cause

That node asked the others to keep their logs until a date which for them had passed, and they
agreed.

## The fix

Nodes tell each other, and their disks, only how long is left, and count it by their monotonic
clocks. A restart begins the saved time again.

The review also saw a restart trim the retention by 2 to 7%. That is
[W252](W252-restart-trims-the-feeds-retention.md).

## The test

`a_node_with_a_slow_date_has_the_others_keep_their_logs`.

## The cost

The log may be kept for a sixteenth longer, and after a restart for up to one more retention time.
The messages have a new form.
