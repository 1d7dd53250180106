# W1050: a local read showed a key that a scan had shown to be gone

## How it showed

An outside test of clocks set the leader's clock 0.45 s ahead, with `local_reads` on. `KEYS` left a
key out, and the same connection's next `GET` found it, for 12 keys of 48.

## The cause

A scan hides overdue keys and logs its date, but removes nothing. The holder of the lease judged
keys by its own node's date alone.

## The fix

A holder goes by the date of the last expiry in its log, if that is later, as leaders do since
[W1006](W1006-skewed-leaders-show-a-state-that-never-was.md). A scan is answered only once every
holder has that entry.

## The test

The scenario `local_read_shows_no_key_that_a_scan_hid`, with the break `LocalReadIgnoresExpiries`.

## The cost

A holder decodes the operations of an uncommitted entry once more. A read of such a key goes to the
leader.
