# H3562: beside a closed tag, `backup --follow` made one cut after another

**Who found it.** An outside test of backups.

**How it showed.** For as long as a tag was closed or a restore was unfinished, the tool had a cut
marked, found it worthless, and tried again after 200 ms. Each cut pauses all leaders' replies for a
round trip.

**Cause.** It took that for any other passing failure.

**Fix.** It waits for half as long as it has been trying, and at most for its usual 7.5 s. So a tag that
is closed for a moment still delays the point by little.

**Test.** `a_follower_makes_ever_fewer_cuts_beside_a_closed_tag_and_goes_on_after_it`.

**Cost.** The first point after a long restore comes up to 7.5 s later.
