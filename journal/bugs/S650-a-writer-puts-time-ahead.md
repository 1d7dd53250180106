# S650: a writer can put scripts' TIME up to ten minutes ahead (open)

## How it shows

A user who may write locks a key through the peer port, and releases it with a time five minutes
ahead. Scripts on that key, and on those that share its cell, are told that time until the date has
caught up. The time does not go back, and nothing expires by it. The user could also overwrite
whatever those scripts store.

## The cause

A release carries the time that its script was told, so that `TIME` does not go back on the key
([W5](W5-time-goes-backwards-between-scripts.md)). Clients send releases, and nothing proves them.

## What was tried

We bounded a released time by the leader's date plus eight seconds, which is more than honest dates
differ and times are rounded. That stopped the forgery, but then `TIME` went back by minutes for
honest clients. Let the majority's date be five minutes ahead for a moment, while a script runs on
one key. Once the date is put right, a script on that key and on one of another shard must be told
the later time, and its release says exactly what the forged one does.
`time_does_not_go_back_in_a_shard_that_slept_through_a_date_five_minutes_ahead` failed with the
bound, and now guards against it.

Nor can the bound be the latest date that the shard has seen, since it may have logged nothing in
that moment, or had no leader. Its log and its clocks are then the same in both cases, so no rule of
its own can tell them apart. Only the deciding shard knows, and leaders would have to prove their
decisions to each other.

We then tried that with the links that nodes already trust. A client's release with a time over eight
seconds ahead was made to wait, so that the deciding leader or a lock resolver would release the key
from the decision's record. The forged release then changed nothing, and the guard above passed. But
a client also carries the locked keys' times *to* a decision, and can forge those just as well. The
record then holds the forged time. Making such a decision give way too stopped both forgeries, but it
also stopped an honest trade of 80 keys after the date was set back, since leaders do not assist with
so many keys. It timed out, and would until the date had caught up.
`a_trade_of_many_keys_goes_on_after_a_date_five_minutes_ahead` now guards against that.

What is left is to have a lock's leader sign the time that it hands to a client, with a secret that
all nodes share. That changes the wire, and was not tried.

## The test

`a_release_cannot_put_the_time_minutes_ahead` and `a_decision_cannot_put_the_time_minutes_ahead` are
expected to fail.
