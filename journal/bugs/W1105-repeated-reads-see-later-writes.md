# W1105: a repeated pipeline's SCAN and ONCEUSED saw the writes behind them

## How it showed

An outside test of the client packages lost the replies of such a pipeline.

## The cause

Only reads of keys got a token.

## The fix

A verb that reads settles its reply under a token before anything behind it starts. ONCEUSED and
MEMORY USAGE do so side by side, and also wait for the batch's earlier writes, which may be left to
a repeat.

## The test

`no_verb_runs_again_in_a_repeat` and `a_read_that_is_too_large_to_keep_is_answered_only_once`.

## The cost

One more round trip, and the reply is stored for a token's life.
