# D2980: a member was not put back after a large trim of other members

## How it showed

An outside test of the fixes of pops found it. It took the lowest of 20,000 members, removed the upper
half with ZREMRANGEBYSCORE, and gave the pop up. No release had this bug.

## The cause

A job ended the loan of any key that it gave a new value, as a STORE must.

## The fix

A trim keeps the loan, as it does when it needs no job.

## The test

`a_job_ends_a_loan_only_if_it_would_have_removed_the_member`.

## The cost

None.
