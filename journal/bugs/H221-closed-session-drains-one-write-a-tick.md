# H221: a closed session's pipeline was refused at one write a tick

## How it showed

In the schedule `--forgetful` 6061282 at f25aecf, a client sent over a thousand writes to one key
behind one that was lost. The leader closed the session, as it should. A minute later, in a calm
cluster, it was still refusing those writes, one every 50 ms.

## The cause

Each write was parked behind the one before it, and a write wakes its followers when it is logged.
A refused write is not logged. So only the next tick's search for stuck work found the next write.
The client's retries did not help, since a retry of a parked write is dropped.

## The fix

When a write is found stuck behind another, all that waits for any write of that session is woken
(`replica/leader/maintenance/sessions.rs`). Each flush still runs a bounded number of them.

## The test

`a_closed_session_has_its_whole_pipeline_refused_at_once`. Without the fix, one of its 19 writes is
answered.

## The cost

None.
