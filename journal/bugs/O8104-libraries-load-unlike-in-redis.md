# O8104: FUNCTION LOAD took and refused other libraries than Redis does

**Who found it.** An outside test of the gateway.

**How it showed.** A quoted name, `NAME=`, a flag in capitals and `...` at the top of a library were refused. A
`redis.call` at its top was taken, and so was a misspelt `flag`, which left the function free to write.

**Cause.** The first line was parsed as a script's is, and the script that lists a library's functions checked neither.

**Fix.** Names and flags are read as in Redis, and that script has both checks. Libraries that are stored already run as
before.

A library runs inside a function that takes no `...`. That function's text marks a call for release 0.5.0, and is in the
fingerprints of 0.4.0's tokens, so it cannot change. Instead, a call's script that does not compile is compiled once more
with a function that takes them, and is cached under its own text. So no library that loaded before has another script.
Such a library is refused until the upgrade is finalized, since release 0.5.0 could not call it.

**Test.** `a_load_takes_and_refuses_what_redis_does` and `a_library_may_have_dots_at_its_top_once_all_nodes_can_run_it`.

**Cost.** A library that runs a command at its top can no longer be loaded again. One with `...` is compiled up to twice.
