# O7915: dozens of pipelines read long values of one tag

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** About 2% of such reads get `TRYAGAIN`, though no write is behind them.

**Cause.** The gateway keeps no command for a read with fewer than four ahead of it, and takes any command at the door for a
write.

**Status.** It is open, and was not attempted. It belongs to the redesign of the door, which is to be built against a seeded model.

**Test.** `known-issues/slow/O7915-pipelines-of-long-reads-are-refused.py`.
