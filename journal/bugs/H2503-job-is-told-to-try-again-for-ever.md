# H2503: a job that could never fit was told to try again

## How it showed

Our own measurements found that a job which leaves a million members outlasts the timeout across oceans.
Each repeat held up its keys for as long again.

## The cause

Every job that met its deadline got `TRYAGAIN`.

## The fix

One that has worked for nearly all of its timeout, with no gap of over a second, gets a final error that
names the setting. Its `ONCE` token keeps that error, so no other send runs after it.

## The test

`a_job_that_outlasts_its_timeout_is_refused_in_every_region`, and the scenario `job_ends_at_its_deadline`.

## The cost

A job that was slowed evenly by load gets the final error too, though it might fit later.
