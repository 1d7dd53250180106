# W1112: the packages took a script's own TRYAGAIN for a node's

## How it showed

The guide to clients listed it for EVAL_RO and the application's own ONCE, and a reproducer showed
it.

## The cause

Only the replies of groups were marked.

## The fix

In a batch, the gateway marks the outcome of a lone script too. A script that returns the exact
words of a leader's refusal is still taken for one, and two tests use that to make a command fail.
Outside a batch the error stays as Redis gives it.

## The test

`a_scripts_own_error_invites_no_repeat`.

## The cost

None.
