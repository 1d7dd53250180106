# H1901: A script that followed a long chain across shards was told to try again for ever

## How it showed

An outside test had a script make 400 HGETs in four large hashes, each of the field that the last
one named. Every send got TRYAGAIN after 6 to 10 s, on an idle cluster.

## The cause

A large hash does not travel with its lock, so each link costs a try, and a repeat begins again from
nothing.

## The fix

A repeat at the same node goes on from what the last send has learned, as
[W3001](W3001-slow-links-refuse-a-short-chain.md) describes. The test is
`repeats_follow_a_long_chain_to_its_end`. One send still cannot finish such a chain, so
`a_long_chain_ends_at_its_first_send` is expected to fail, and the outside test's three sends are too few.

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
