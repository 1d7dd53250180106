# D1225: an element was dropped if its key got another type before it was put back

## How it showed

An outside review found it. A SET NX succeeded between the pop and the put-back, six times of six.

## The cause

The key does not exist between those two writes.

## The fix

For 2 s after the pop, the leader parks a write that would give the key another type. The element of
a caller that is lost with its reply on the way is still dropped if a fault delays it for longer, or
if that write came through the same session and is ahead of it.

The rule now also covers a sorted set in place of a list, the reverse, and commands across shards.

The rest cannot be fixed. Once that write is acknowledged, the element could only go back by undoing
it. So the write would have to wait until the waiter's node has said that its reply was written, and
a cut can put that off for ever, while a majority must go on writing. The caller was there when the
element was taken, so this is Redis's own case of a caller that is lost with its reply on the way.

We weighed three more ways, and tried none. Storing the element under another name keeps it where no
worker looks. Repeating the put-back until the other value has gone would undo the `DEL` that removes
it. And holding the write for as long as the loan lasts would stop it for ten minutes after every pop,
since a pop that is answered never says so.

## The test

`a_key_gets_no_other_type_while_its_element_is_on_its_way_back`, and
`a_sorted_set_does_not_take_the_place_of_a_list_whose_element_may_come_back`.
`known-issues/slow/D1225-*` shows the rest.

## The cost

Such a write waits for up to 2 s, unless the key was deleted first.

## Since 0.6.0

Redis loses an element in this way too, so it stands among the differences from Redis, and is no
longer a known issue.
