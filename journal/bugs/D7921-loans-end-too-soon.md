# D7921: two ways in which a loan ended too soon

**Who found them.** An outside test of the fixes to blocking pops.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `ZREMRANGEBYRANK q 0 -1` dropped a list's element that was on its way back. Release 0.6.0 has this. | A whole trim ended any loan, though it would have failed on the lent element. | It ends only a loan of its own kind. | `a_trim_of_another_type_drops_no_lent_element` |
| A queue that was renamed away before an upgrade, and back after it, lost its put-back. | An old loan lacks the bit for a `RENAME`, which was read as "emptied by a pop". | A loan says whether it notes renames, and otherwise keeps the old rule. | `a_loan_of_an_earlier_release_outlasts_its_queues_renaming_away_and_back` |

That test also had a pop of two keys refused beside large uploads, since the user's buffers counted as its waiters' room. They are now
counted apart, and `pops_on_many_keys_are_refused_until_others_have_ended` has the case.
