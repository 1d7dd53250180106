# H9: no key was served while a backlog was fetched

## How it showed

After a leader died with 458,000 writes in its witnesses alone, the shard answered nothing for 26 s.

## The cause

The new leader listed one page and fetched 4,096 records in each round trip, and serves nothing until
it has them all.

## The fix

Each page of a list may be four times the last one, up to 2 MiB, and each round of fetches may ask
for four times what the last one brought. The lists now give each record's length, so a round is
bounded in bytes, by the window that a link keeps for one shard's log. A question that is repeated
asks for the smallest page again. Fetches go by the recovery lane, where they cannot crowd out
heartbeats, and the leader reads its own witness's list a page at a time.

The reproducer's write now gets through after 4.4 s, the election included, on a crowded machine.
With 1.2 million records it takes 9.5 s in place of 91. With 1,400 of 100 kB each it takes 3.7 s in
place of 30.

At first a witness cut its answers to its own size of page. If that was smaller than the leader's,
every round waited for a timeout, as the simulator found. A fetch now names the size.

We did not make the leader serve keys before it has every body. It would still have to wait for the
lists, and they would have to name every key.

## The test

`a_backlog_is_fetched_in_few_round_trips_of_bounded_size` counts round trips and bytes, and
`a_long_list_of_records_is_recovered_in_a_few_round_trips` goes by simulated time.

## The cost

`WIRE_VERSION` is 12. Until its replay begins, a leader keeps 16 bytes more for each listed record,
and 32 more for each that it has yet to fetch. The wait still grows with the backlog: a round trip
lists at most 65,536 records, or fetches 8 MiB of them, and less on a node with little memory.
