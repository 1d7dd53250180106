# H810: read-only users' scans waited for room that they did not need

## How it showed

After the fix of [S806](S806-readers-scans-and-polls-exceed-the-memory.md), 50 read-only clients
that scanned a healthy cluster with `COUNT 1000` took 1.6 s a step, where they had taken 0.17 s. Of
300, some got `TRYAGAIN`. With no majority, one of eight waited 20 s for its error.

## The cause

A step that began a shard waited for room for the largest page of every later shard too. So only two
ran at once, and the wait could take a whole timeout before the shards were given theirs.

## The fix

A step waits for the room of one page, and for a quarter of `request_timeout_ms` at most. It asks
further shards only as far as that leaves half of the room free. The 50 clients now take 0.07 s a
step, the 300 get no error, and the eight get theirs after 10 s.

## The test

`a_crowd_of_a_dozen_scans_has_room_although_they_are_slow`.

## The cost

A scan of a nearly empty store takes more steps while many others are under way. A step that has had
to wait for its turn can still take a quarter longer than `request_timeout_ms`.

## The review

It was reviewed by reading only, with S812, and nothing was found. `ask_in_a_crowd` now counts only
the refusals that come from a lack of room. Its one older caller that uses the count needs such a
refusal, so that test is stricter than it was.
