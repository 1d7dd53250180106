# O1120: a job that outlasted the timeout got UNKNOWN in its leader's region

## How it showed

An outside test of the core copied 450,000 members with a timeout of 1.5 s.

## The cause

The job was dropped at the deadline, when its caller had stopped waiting for the refusal's commit.

## The fix

An unfinished job is refused 500 ms before its deadline, or a quarter of the timeout if that is
less.

## The test

`a_job_that_outlasts_its_timeout_is_refused_in_every_region`.

## The cost

A job has that much less time.
