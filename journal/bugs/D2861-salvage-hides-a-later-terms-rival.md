# D2861: a salvage ran a later term's rival first, and did not say so

**Who found it.** An outside test of the operator's tools, after a reading of the code.

**How it showed.** A leader died while the log was stalled, and a second region just after the
election. Twenty acknowledged `SET NX` lost to later claims that had got no answer. The report named
no key.

**Cause.** The salvage took one witness's records to be free of conflicts. That holds only within a
term.

**Fix.** Records of an earlier term run first, and a key is named if two sessions have records on it.

**Test.** `writes_are_contested_unless_one_session_or_one_leader_has_ordered_them` covers the naming.
The order of terms was checked only by the outside test.

**Cost.** None.
