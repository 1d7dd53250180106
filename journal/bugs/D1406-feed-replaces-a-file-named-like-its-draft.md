# D1406: `feed --cursor F` destroyed a file called `F.new`

**Who found it.** A review of the journal.

**How it showed.** The file was gone, and the feed exited with 0.

**Cause.** The draft of the cursor had a fixed name.

**Fix.** Drafts in an operator's folders take a free random name, in `onetrip init` too. The feed's
refusal of a backup with the draft's name is no longer needed.

**Test.** `saving_a_cursor_touches_no_other_file` and `a_backups_cursor_replaces_no_file`.

**Cost.** A crash may leave one small hidden file.
