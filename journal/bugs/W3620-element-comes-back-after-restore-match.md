# W3620: a pop's element came back after `restore --match`

**Who found it.** An outside test of the operator's tools.

**How it showed.** After a backup, one player mailed a sword to another, whose `BLPOP` took it and lost
its reply. Both players were put back. `GIVEUP` then returned the sword to the mailbox, so both had it.

**Cause.** The tool deleted only the keys that the backup, `SCAN` or the tag's listing showed. A key that a
pop has emptied is in none of them, but its header keeps the loan.

**Fix.** All three walks now count a key that has a loan: the tool's `SCAN`, the listing of a tag, and the
leader's check of that listing. The first two ask by a type that no key has, `Scan::ANY_OR_LENT`, so no
form changes. Keys that the backup has were right already, since their `DEL` comes first.

**Test.** `an_element_that_was_lent_before_a_restore_is_not_put_back_after_it`.

**Cost.** The number of deleted keys that the tool prints includes such keys.
