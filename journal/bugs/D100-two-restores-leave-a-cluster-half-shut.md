# D100: two restores at once left a cluster half shut for good

## How it showed

Two runs of `onetrip restore` began within a second, and both failed. One shard went on refusing
users, while the others answered nil for every wallet and took writes. Each further run then said
that the cluster had keys, so that shard could never be opened. A single run that lost an answer
after the first gate had been set to loading could do the same.

## The cause

An attempt that failed opened the gates that it had reserved, whether or not the first shard was
loading by then.

## The fix

The first shard's gate now decides. An attempt takes it before any other, and other gates are opened
only after it has been seen open. Once it is loading, a run only carries that restore on. The
attempt that has the first gate takes the others from one that it has overtaken, so one of two goes
ahead.

The tool also repeats its first request if the node dies, and a run that another has overtaken ends
well. It used to try for two minutes, and then say that users were kept out.

## The test

`restores_that_fail_or_collide_never_leave_a_cluster_half_shut` runs 2,000 seeded schedules of six
attempts and a user's write, with commands that are lost and come late. The other test is
`one_of_two_restores_at_once_goes_ahead`.

## The cost

A restore begins with one more round trip.
