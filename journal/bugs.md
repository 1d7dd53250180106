# Bugs found by the checks

One line each: what went wrong, what found it, and its regression test.

