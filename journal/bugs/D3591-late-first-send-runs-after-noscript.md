# D3591: a call that got NOSCRIPT in its repeat ran later from the first send

## How it showed

An outside test of the core left a batch with `ONCE token EVALSHA` in a paused node, and repeated it
at another, which answered NOSCRIPT. The script was then loaded and the node woke. It ran the call,
over a later write of the same batch. Release 0.4.0 has this too. `ONCE token FCALL` did the same, if
the node woke in the second after the repeat's error.

## The cause

Since [D2604](D2604-noscript-runs-in-the-repeat.md) a batch keeps that error, but only a repeat asked
for it. A first send was taken for the earliest to run. Asking and running were also two steps.

## The fix

A send that misses a script and a send that has it compete for one token of the batch. If the one
that has it wins, no send refuses that script. Otherwise each call of it settles at its own place
whether it runs. A send skips all that if its node knew the script to be stored before the batch was
first sent, which it reckons from its arrival and its age.

Spending the application's token on the error was not built, since it would refuse the `EVAL` that follows.

A function can be deleted, so no node can tell that every send has found it. A repeat that misses one
now waits until the first send is past its deadline, before it asks the token for the last time. That
does not cover an earlier *repeat* in a paused node, which [a later design](../functions-in-shards.md#missing-code) does.

A first send that is held up *before* it reaches a node, until that has learned the script, still
runs. That is [D8](D8-late-first-send-outlives-its-token.md), and to stop it every such call would need
a second round trip, or a new kind of request.

## The test

`a_late_first_send_keeps_to_the_noscript_of_its_repeat`, and
`a_paused_node_does_not_run_a_call_whose_repeat_has_found_no_function`.

## The cost

Only calls under the application's own ONCE in a batch pay. NOSCRIPT takes one more round trip. So does
a batch for each script that its node has learned since about 0.4 s before the batch, since an arrival
is known no better. If a batch has been refused a script and then finds it, each further call of that
script takes a round trip by itself. A repeat that is the first send to miss a function answers up to
a timeout and a second after the batch was first sent, so the commands behind it may need another repeat.
