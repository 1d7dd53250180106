# W2605: a PUBLISH that lay in a paused node went out behind its client's next one

## How it showed

An outside test of the client packages heard "closed" and then "opened".

## The cause

A message without a turn had no deadline.

## The fix

It is held against its deadline when it is about to go out, and gets TRYAGAIN after that. If it
began a batch, the repeat answers 0, as when the first send is lost.

## The test

`a_message_does_not_go_out_after_its_deadline`.

## The cost

A message behind a long blocking pop is refused, as a write is.
