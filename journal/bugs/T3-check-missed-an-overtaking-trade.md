# T3: the fault check missed an overtaking trade, and held no send beyond its token's life

## How it showed

`onetrip-lab check` passed on servers with the break `TransactionOvertakes`. And D8, a first send
that ran after its token had gone, got past it.

## The cause

A plain command and the trade behind it travel over one link, and the leader runs both as they
arrive. So they kept their order without the rule. Tokens lived for ten minutes, and no fault lasts
that long.

## The fix

One more team pipelines a trade behind two long scripts on one of its keys. A leader puts those off,
so only the rule keeps the trade behind them. The other teams are as they were.

After the last round, a second cluster starts with `once_ttl_s` of 4. Sends are held in a node that
is cut off, and in its sockets once it is paused. They are repeated elsewhere, and the node is let
go only when later tokens have gone. Each must have been applied once. The rounds cannot do this,
since their clients repeat for longer than such a token lives.

## The test

`scripts/break-real-cluster` now has `TransactionOvertakes` and `LateSendRuns` among its breaks. In
a run of ten seconds, the first broke `PipelineOrder` and the second `AtMostOnce`.

## The cost

The check takes about 20 s longer.

## The review

A long script is stopped after 50 ms, which a machine that stalls can use up, and the judge would
have taken that error for a broken promise. It now excuses that one error for the new team's script
alone (`only_a_long_script_may_run_out_of_time`). We did not see it happen. The check passed four
runs of four with the arguments of `./test`, at a load of about 200 on 32 cores.

A second review found that the excused script then counted as in doubt, though a script that meets a
limit changes nothing. The judge now reports its line if it is in the diary.
