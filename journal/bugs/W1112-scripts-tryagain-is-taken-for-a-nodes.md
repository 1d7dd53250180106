# W1112: the packages took a script's own TRYAGAIN for a node's

## How it showed

The guide to clients listed it for EVAL_RO and the application's own ONCE, and a reproducer showed
it.

## The cause

Only the replies of groups were marked.

## The fix

In a batch, the gateway marks the outcome of a lone script too. Outside a batch the error stays as Redis gives it.

## The second fix

A script that returned the exact words of a leader's refusal was still taken for one, though it had
written. An outside test showed that with five refusals. The outcome of a request that has run now
has another first byte if it begins with `TRYAGAIN`, and a refusal is known by its bytes. That needs
a finalized cluster, since 0.5.0 cannot read the new byte.

Five tests had used the fault to make one command of a batch fail. They now get a real refusal from
the shard's gate, and assert what they did before.

## The tests

`a_scripts_own_error_invites_no_repeat`, and
`a_script_that_returns_the_words_of_a_leaders_refusal_is_not_taken_for_refused`, which fails on the
earlier program.

## The cost

None.
