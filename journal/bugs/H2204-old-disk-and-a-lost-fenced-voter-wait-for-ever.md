# H2204: beside an old disk, `--lost` of a barred voter ended no wait

The simulator found it, and its operator had been loosened to empty the old disk. With that undone,
seed 338 with `--forgetful` showed it again.

## The cause

Two voters were barred and not yet excused, and one of them was then lost for good. The trusted
voters were a majority only with the other. To name a barred voter as lost lifts no fence, and the
old disk could not be trusted.

## The fix

A candidate has everybody if only voters that were given up are missing, and a majority of its votes
is trusted, barred or not. That majority remembers every commit and every replacement. No rival
campaign is left, and any later election needs voters that took part in this one.

## The test

The scenario `old_disk_and_fenced_voter_do_without_one_that_is_given_up`. The simulator's operator
empties no disk any more, and names a running node only as the real command can.
