# W8546: after a RENAME, an element goes back into a new list of the old name

## How it showed

It is what [W8530](W8530-put-back-enters-a-replacement.md) has left of a limit that a review of the
known bugs listed. Had the pop not run, the element would have moved with its queue.

## The cause

A loan stays with the name, and does not say where the queue has gone.

## The fix

It is open, since every other place for the element is worse. Take the usual way to drain a queue
without a race, and let the pop be given up at any point in it:

    RENAME queue batch
    LRANGE batch 0 -1
    DEL batch

- If the GIVEUP comes after the `DEL`, the queue has gone without anybody having seen the element. It
  can only be dropped, hidden for ever, or put into another list. So no design has both "never dropped"
  and "never in another list", unless the `RENAME` waits.
- The `RENAME` would have to wait until no pop can be given up. That is a token's life after the last
  pop, or until each package has confirmed its pop, which one that has crashed never does. On a queue
  with busy workers some pop is always open, so they would have to be stopped too.
- The element could follow its queue while that exists. But if it comes between the `LRANGE` and the
  `DEL`, it is deleted unseen. The shard cannot tell that from a GIVEUP before the `LRANGE`, since a
  read leaves no trace, and may have run on a follower. That would trade a misplaced job for a lost one.
- It could wait as a [deposit](../custody.md) until the old name is empty. The script would pass. But the
  same workers would get it under the same name, only later, or never if the queue stays busy.

Under the old name it is as if its producer had pushed it again, which is what a user of Redis must do.
These options were weighed by reasoning, and none was built.

## The test

`known-issues/slow/W8546-*` shows it. `an_element_that_misses_the_drain_of_its_renamed_queue_is_not_lost`
guards against the third option.

## The cost

None.
