# W3000: slow links gave a valid job a final error

## How it showed

A test of the fix for [H2503](H2503-job-is-told-to-try-again-for-ever.md) copied 270,000 members, which
took 5 s. With the links 250 ms slower, the copy was told that it does not fit in the timeout. Its `ONCE`
token kept that error, so the repeat got it too, after the links were well. No release had this bug.

## The cause

The leader took a job whose steps were under a second apart for one that nothing had held up.

## The fix

That fix is undone, so a job that meets its deadline gets `TRYAGAIN` again. The simulator's judge no
longer accepts the final error.

## The test

`a_job_that_slow_machines_have_held_up_runs_when_it_is_repeated`.

## The cost

H2503 is open again. It costs only time.
