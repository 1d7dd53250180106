# W7616: the proxy dropped a half-closed script's commands behind an unknown one

**Who found it.** An outside test of the proxy.

**How it showed.** `SET a; PFADD; SET b` through `nc -N` got one reply, and `b` was not set.

**Cause.** An unknown command might block, and the proxy ends a blocked connection that has hung up.

**Fix.** It counts as blocked only after a second.

**Test.** `a_half_close_loses_no_command_behind_an_unknown_one`.

**Cost.** None.
