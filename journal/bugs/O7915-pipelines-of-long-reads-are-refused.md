# O7915: dozens of pipelines read long values of one tag

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** About 2% of such reads get `TRYAGAIN`, though no write is behind them.

**Cause.** The gateway keeps no command for a read with fewer than four ahead of it, and takes any command at the door for a
write.

**Fix.** The gateway keeps the command of every plain read, and so can always read again. The second cause had been fixed before.
The script had 169 of 12,000 reads refused, all among a pipeline's first four, and now has none.

**Test.** `even_a_connections_first_read_is_sent_again_if_its_reply_finds_no_room`. A test on real nodes passed without the fix, and was dropped.

**Cost.** Every read is encoded once more, into one small allocation.
