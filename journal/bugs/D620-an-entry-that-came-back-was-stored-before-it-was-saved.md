# D620: an entry that was replaced and came back could be stored before it was saved

## How it showed

By reading, in a review of [D453](D453-an-older-log-beside-a-newer-store.md), and then in a unit test.
No node and no schedule has been seen to meet it.

## The cause

A follower's disk is slow. It begins to save an entry, a second leader replaces that, and a third puts
it back and commits it. When the first of the three saves ends, raft-rs finds the same index and term
in its log, and counts the entry as saved. So it was applied, and could reach the store. A crash
between the second save and the third then left a log that was shorter than the store, or had another
entry, and the next start set a sound disk aside. Before D453's fix, the other entry would have counted
as committed.

## The fix

raft-rs hears of no save while a later one that replaces entries is under way. No answer to a peer or
a client changes, since each already waited for its own save.

## The test

`an_entry_that_was_replaced_and_came_back_is_applied_only_once_it_is_saved_again`. There is no
scenario or deliberate break, for the reasons under "The review".

## The cost

A follower whose entries are being replaced may apply the ones before them one fsync later.

## The review

By reading, today's leaders cannot send the third append in time. The third leader already has the
entry, so it begins to probe behind it, and goes back only when the follower has answered in its term.
That answer waits for the first two saves. So no scenario reaches the rule, which guards against a
leader that guesses where to begin. Nor could a break of it give a wrong answer, since D453's check
would set the disk aside. The rule holds nothing up for good, because the save that it waits for is
always synced and reported.

A later review switched the rule off, and counted in over 6,000 schedules of four kinds. A save ended
before a replacing one 4,736 times, and raft-rs never counted a replaced entry as saved. So a break
would never be caught, and the unit test stays the only one.
