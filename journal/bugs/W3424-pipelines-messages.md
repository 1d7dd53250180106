# W3424: a pipeline's messages can be reordered or dropped

This bug is open. A test of the fixes of W3141 and W3142 found both cases.

**The Rust client.** In `SET`, `PUBLISH`, `EVAL`, the script's message came first in 18 of 20 runs.
The fix of W3141 caused that, since it holds the `PUBLISH` and not the calls behind it. We kept that
fix, because a message ahead of its write is worse. Calls that may publish should wait behind a held
message, and other calls behind those. The test is
`a_scripts_message_follows_an_earlier_one_of_its_pipeline`, which is expected to fail.

**The packages.** At a cut-off node, `PUBLISH`, `MULTI`, `INCR`, `EXEC` loses its message. `OK` and
`QUEUED` do not count as refusals, so the repeat says `AGAIN`. The message's own `TRYAGAIN` should
decide that.
