# O1434: Ctrl-C on `feed --exec` repeated a batch

**Who found it.** An outside test of backups.

**How it showed.** 20 changes were handled twice.

**Cause.** The signal went to the feed's process group, and killed the command.

**Fix.** The command has a group of its own, which is signalled only if a second signal ends the
feed.

**Test.** `ctrl_c_lets_the_command_finish_its_batch`.

**Cost.** The command cannot read the terminal.
