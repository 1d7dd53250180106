# H1901: A script that followed a long chain across shards was told to try again for ever (partly open)

## How it showed

An outside test had a script make 400 HGETs in four large hashes, each of the field that the last
one named. Every send got TRYAGAIN after 6 to 10 s, on an idle cluster.

## The cause

A large hash does not travel with its lock, so each link costs a try, and a repeat begins again from
nothing.

## The fix

A repeat at the same node goes on from what the last send has learned, as
[W3001](W3001-slow-links-refuse-a-short-chain.md) describes. That alone took about ten sends.

The links of a chain are short, however large its hashes are. So after the ninth try that lacks a
field, the gateway reads each hash's names, and then their values' lengths, and has up to 4,096 short
fields travel in the next tries (`commands/src/transaction/survey.rs`). Those are plain reads, and the
guess goes where a lock's guessed names always have, so no message changes. It is dropped before
anything is refused as too large, and after four tries in vain. No error goes by time, so W3001 stays
fixed. The outside test's script now ends after 3.3 s, at each of three sends.

We first had a script pick the short fields at the leader. It ran into the limits on a script's work
at 10,000 fields. A lock that picked them by itself would have given other results than 0.4.0's in a replay.

## The tests

`a_long_chain_ends_at_its_first_send` allows one send. `a_chain_of_short_links_may_have_a_long_one` and
`a_guess_that_does_not_fit_gets_no_request_refused` try the guess's edges. The tests of repeats now have
long links, which are not guessed.

## The cost

A request that has lacked fields nine times makes two more reads of each such hash, for up to 16 hashes.
A test of this fix found that a guess which misses makes a chain up to 40% slower. With 16 hashes of
16,000 short fields and four clients, requests timed out in two runs of six on a crowded machine, and in
none without the fix. We kept it, since a chain of 400 links always timed out before.

## What remains

A chain through values of over 128 bytes, or through hashes with more short fields than are guessed,
still needs its repeats. `a_chain_of_long_links_ends_at_its_first_send` is expected to fail.

## The first fix, which we undid

A job with more than eight such tries gets a final error once they have left under a quarter of its
timeout, or no time for three more. Three tries alone were too thin a margin on a crowded machine.
The error says to give the keys one tag. No try counts for more than a second, so that an election
does not turn a short chain into a refusal.

The script still does not run. Hashes already travel whole if they fit in the 4 MiB that a
transaction may carry, and these do not. Keeping the names for the repeat would need a dozen
timeouts for this script, with its keys locked throughout.

On a crowded machine, two sends of three still timed out. We infer that their tries, which carry
megabytes, took over the second that each counted for. A try now counts for up to the median of the job's
tries, and five slow ones are enough. Six sends of six were then refused after 8 s. But a final error that goes by
time also refuses a short chain on slow links.
