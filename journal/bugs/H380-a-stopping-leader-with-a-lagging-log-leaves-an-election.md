# H380: a stopping leader whose log lagged left an election

## How it showed

In the simulator, every disk took over half a second to sync, and writes kept coming. A leader that
was asked to stop did not hand off, and its shard still had no leader 15 s later.

## The cause

A leader does not hand off while its log lags, since requests would wait for the transferee to catch
up. It made exceptions for an overload and for a region that is cut off, but none for its own exit.
A busy log that is slow never stops lagging.

## The fix

A leader that must leave hands off although its log lags, if the log moves and the transferee is
nearly caught up. It still does not hand off into a stall ([H25](H25-a-handoff-meets-a-stall.md)).

## The test

`a_stopping_leader_whose_log_lags_but_moves_hands_off`.

## The cost

Such a handoff holds requests up for a few of those slow commits. No format changes.
