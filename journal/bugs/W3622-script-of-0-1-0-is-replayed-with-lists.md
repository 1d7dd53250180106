# W3622: a script that had failed on 0.1.0 was applied by its replay

**Who found it.** An outside test of salvages.

**How it showed.** On 0.1.0 a script that called `RPUSH` got an error by the fast path, since that release
has no lists. Only witnesses held it when the nodes were killed. A salvage ran it, and it made its list.

**Cause.** A replay hid the commands of pub/sub from older releases' scripts, but not the 27 commands that
came with 0.2.0. A new leader's replay uses the same code.

**Fix.** Those commands give a script of 0.1.0 that release's error. The pins show no other added command.

**Test.** `a_script_of_0_1_0_is_replayed_without_the_commands_that_came_later`.

**Cost.** None.
