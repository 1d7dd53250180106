# S650: a writer could put scripts' TIME up to ten minutes ahead

## How it showed

A user who may write locked a key through the peer port, and released it with a time five minutes
ahead. Scripts on that key, and on those that share its cell, were told that time until the date had
caught up.

## The cause

A release carries the time that its script was told, so that `TIME` does not go back on the key
([W5](W5-time-goes-backwards-between-scripts.md)). Users' programs could send releases, and nothing
proved them.

## What failed

We bounded a released time by the leader's date plus eight seconds. That stopped the forgery, but
then `TIME` went back by minutes for honest clients: after the majority's date has been five minutes
ahead for a moment, an honest release says exactly what the forged one does. Nor can the bound be
the latest date that the shard has seen, since it may have logged nothing in that moment.

We then had a release with such a time wait for the deciding leader. But a client also carries the
locked keys' times *to* a decision, and could forge those just as well. Making that decision give
way too stopped an honest trade of 80 keys after the date was set back.

## The fix

[Only nodes may use the peer port](../closing-the-peer-port.md), so only nodes send releases and
decisions. The bound of ten minutes is unchanged, and so is the promise.

## The tests

`a_dialer_without_a_certificate_gets_no_further_than_tls`, `every_lane_takes_the_clusters_secret`
and `no_words_make_a_step_or_name_a_hidden_key` show that a user cannot send a step.
`time_does_not_go_back_in_a_shard_that_slept_through_a_date_five_minutes_ahead` and
`a_trade_of_many_keys_goes_on_after_a_date_five_minutes_ahead` guard the honest cases.
