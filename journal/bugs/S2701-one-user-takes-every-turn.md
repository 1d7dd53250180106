# S2701: one user could take all of the feed, the prefixes or the first logins

## How it showed

An outside test of limits had 3,000 read-only connections send `FEED NOW`, and an admin's failed.
One read-only connection took all 256 `BCAST` prefixes. The guide to security admitted that guessing
delays others' first logins.

## The cause

Each had one queue or one limit for everybody.

## The fix

The feed's users take turns at its places. Slow hashes go in turns by address and user. Each user
has its own 256 prefixes.

## The test

`a_newcomer_waits_behind_one_request_of_a_party_that_has_many`,
`guesses_from_another_address_do_not_hold_up_a_first_login` and
`one_users_prefixes_do_not_count_against_another`.

## The cost

Every changed key is tried against all users' prefixes.
