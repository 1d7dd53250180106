# D1450: before finalizing, `restore --match` undid one side of a trade

**Who found it.** A test of the fixes to backups.

**How it showed.** A player and a large guild were put back together. The command failed, and both
had the sword. Release 0.4.0 did not have this.

**Cause.** The fix of D1407 refused a tag that it could not close, but only after it had written the
small ones.

**Fix.** Until the upgrade is finalized, a large tag goes back in several blocks as in 0.4.0, and a
note names it. Refusing beforehand is not possible, since only the leader can tell how much work a
block is.

**Test.** `both_sides_of_a_trade_go_back_before_finalizing_though_one_is_large`.

**Cost.** Until then, users may see half of a large tag, as in 0.4.0.
