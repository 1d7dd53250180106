# T726: a test's flood outran the node that it was meant to fill

## How it showed

`a_read_only_rust_client_has_no_writer_refused` failed once in a full run on a crowded machine. Its
control never saw the leader refuse a reader in 120 s.

## The cause

It sent its scripts fifty at a time, but did not wait for the node to take them. If the node stood
still just then, most were dropped before the leader saw them. The client then held all that it may,
and sent none again while answers kept coming, so the leader's room did not fill until its queue had
been worked off. With the node paused for 0.3 s behind such a burst, the test took 50 s instead of
2.

## The fix

After each fifty the test waits for a cheap read that was sent behind them. Its limits and its
assertions are the same.

## The review

With S342's fix undone, so that a node takes a read-only Rust client's requests for a writer's, the
test failed in two runs of two. The writer's script got `UNKNOWN`.
