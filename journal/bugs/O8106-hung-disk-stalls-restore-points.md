# O8106: a hung disk stopped restore points for a minute

**Who found it.** An outside test of the operator's tools.

**How it showed.** The disk hung on the node that `backup --follow` talked to. The next points came after 2 s and 64 s,
although `--at` listed sound nodes.

**Cause.** After each point the tool notes its time on that node's disk, for an alert, and waited 60 s for that.

**Fix.** A stalled node refuses the note. The tool waits 3 s at most, and then asks the next node.

**Test.** `a_note_that_is_never_answered_holds_up_no_restore_point`.

**Cost.** None.
