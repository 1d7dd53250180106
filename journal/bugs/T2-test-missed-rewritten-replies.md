# T2: a test could not catch the bug that it was written for

## How it showed

`a_pipeline_that_has_ended_is_not_written_again_and_again` passed with its bug put back, yet
PROMISES.md cited it. The bug was that every apply batch rewrote the last replies of a pipeline whose
client had fallen silent.

## The cause

The test counted the bytes that a node wrote in 3 s, and apply batches have since been spaced up to
8 s apart. Watching for longer left too little between a healthy node and a broken one.

## The fix

Its replacement runs the same requests in the simulator, and looks at the state that each apply batch
writes. That may hold a megabyte of the pipeline's 16, and must shrink to under a kilobyte once the
session is idle. No clock or disk is involved.

## The test

`apply_batches_do_not_rewrite_the_replies_of_a_pipeline_that_has_ended`. With every reply kept in
the state, as before the fix, it finds a state of 16 MB and fails.

## The cost

None.

## The review

The test fails if the state takes every reply, and also if an idle session's replies never leave it.
