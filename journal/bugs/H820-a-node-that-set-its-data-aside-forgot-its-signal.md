# H820: a node that set its data aside forgot that it had been told to stop

## How it showed

A review sent SIGTERM to a node that had just started on an old copy of its folder. The node began
to stop, found the copy out, and started again in place. It was still running minutes later.
`systemctl stop` would have waited a minute and killed it. No data was at risk.

## The cause

The process replaces itself to set its data aside, and the new one knows nothing of the signal.

## The fix

A node that has been told to stop notes that its data is to be set aside, and exits. Its next start
does the rest, as it would after a crash there.

## The test

`a_node_that_is_told_to_stop_does_not_start_again_to_set_its_data_aside`.

## The cost

None. The server now names `signal-hook-registry`, which it already had through tokio.

## The review

The note is synced before the node exits. In 34 stops that met the finding of an old copy, the next
start set the data aside each time. The review found
[H825](H825-a-signal-during-a-restart-in-place-was-lost.md).
