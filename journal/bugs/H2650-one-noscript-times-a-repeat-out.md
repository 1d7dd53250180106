# H2650: one NOSCRIPT made the repeat of a long batch time out

## How it showed

An outside test of the fixes repeated a batch of 200 `ONCE token EVALSHA`, of which one had got
NOSCRIPT. Each repeat answered only 32 more. No release had this.

## The cause

Since [D2604](D2604-noscript-runs-in-the-repeat.md), such a repeat suspended its connection for two
or three round trips at each command, to ask whether an earlier send had refused it.

## The fix

It asks about the next 512 places side by side.

## The test

`unknown_scripts_do_not_use_up_their_repeats_deadline`.

## The cost

Such a repeat also asks about places that hold no script.
