# O8104: FUNCTION LOAD took and refused other libraries than Redis does

**Who found it.** An outside test of the gateway.

**How it showed.** A quoted name, `NAME=`, a flag in capitals and `...` at the top of a library were refused. A
`redis.call` at its top was taken, and so was a misspelt `flag`, which left the function free to write.

**Cause.** The first line was parsed as a script's is, and the script that lists a library's functions checked neither.

**Fix.** Names and flags are read as in Redis, and that script has both checks. Libraries that are stored already run as
before.

**What remains.** `...` is still refused at the top of a library, where Redis gives it no values. A library runs inside
a function that takes none. That function's text marks a call for release 0.5.0, and is in the fingerprints of 0.4.0's
tokens, so it cannot change while those are supported.

**Test.** `a_load_takes_and_refuses_what_redis_does`, and `known-issues/slow/O8104-library-has-dots-at-its-top.py` for
what remains.

**Cost.** A library that runs a command at its top can no longer be loaded again.
