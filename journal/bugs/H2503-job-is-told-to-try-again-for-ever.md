# H2503: a job that could never fit was told to try again (open)

## How it showed

Our own measurements found that a job which leaves a million members outlasts the timeout across oceans.
Each repeat held up its keys for as long again.

## The cause

Every job that met its deadline got `TRYAGAIN`.

## What we tried

A job that had worked for nearly all of its timeout, with no gap of over a second, got a final error. That
[refused jobs that a fault had only slowed](W3000-slow-links-refuse-a-job-for-good.md), so we undid it. A
final error would have to go by the job's size alone, and no size is too large on every network.

## The test

The scenario `job_ends_at_its_deadline` shows the refusal.
