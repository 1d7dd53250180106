# W1518: keys that KEYS had shown to be gone came back

## How it showed

A test of the core sent `EXPIRE` to the witnesses alone, just before the keys ended. `KEYS` then
listed none of them. After the leader's death, the replay gave them another hour.

## The cause

A scan or a count leaves overdue keys out, but logged no date for that, as an expiry does. So the
replay went by the earlier time in its request.

## The fix

Each step of a scan or a count logs the leader's date, in the entry that it waits for anyway. A new
leader can log none before its barrier, so the step waits for that.

## The test

The scenario `key_that_a_scan_hid_stays_gone`, which gives a wrong answer with the break
`ScanIsUndated`.

## The cost

A few bytes of log for each step. After an election, scans and counts wait for the whole replay.
