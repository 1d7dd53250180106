# What a repeated PUBLISH answers, and the order of messages across connections

The faults are [W7604](bugs/W7604-publish-answers-0-and-never-goes-out.md) and what remained of
[O6400](bugs/O6400-messages-pass-each-other-behind-a-proxy.md). Only the chosen options were built.

## The answer

| Option | Verdict |
|---|---|
| Take the turn only after the earlier commands | It costs every such pipeline a round trip, and only narrows the window. |
| Publish again, and have subscribers' nodes drop copies | A subscriber that moves would hear both. |
| Answer `UNKNOWN` | Every client repeats for that, so the pipeline would stall for a minute. |
| **Report after publishing, and give a final error without a report** | It was chosen. An older package shows the error as it is, which is true too. |

## A paused publisher

Waiting out the first send's deadline takes 10 s, and is not enough: a message that was answered in time can still lie in the
paused node's socket. So the packages use the proxy's epochs. They name them with `CLIENT FROM`, and not in `BATCH`, since 0.6.0
would refuse that line and run the commands behind it with no token.

## A subscriber that moves

Its new node may know no epoch of a publisher. Telling all nodes fails at a third fault, and filtering in the proxy needs a table
for each subscriber. So the proxy says `CLIENT MOVED`, each message carries its command's age, and such a subscriber gets none from
before its move. It could miss those anyway. Nobody else is affected, so subscribing and then reading still misses no change.

## Scripts

Sending all scripts the way of messages costs each purchase a hop. Looking for the word `PUBLISH` missed a script that builds it.
The proxy now looks for proof of the opposite: no `_G`, and each `redis` is followed by a harmless member or by a call with a literal
command. Scripts cannot load code, so that is sound. One that says `local call = redis.call` now takes the hop.
