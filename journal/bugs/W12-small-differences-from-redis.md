# W12: sixteen small differences from Redis were not listed

## How it showed

A review compared sixteen corner cases with Redis 7.0.15. The documents call any unlisted difference
a bug.

## The cause

Each was a detail that the random comparisons with Redis never draw.

## The fix

Eleven now match Redis. An unknown subcommand dooms a block, and a malformed `EXEC` discards it.
`cjson` takes large numbers as keys, nests 1,000 deep, and reads infinities and hexadecimals.
`math.log10` has GNU's last digit, and a status keeps its bytes. Two corners of patterns match, and
a NUL ends an option.

Five are listed in `docs/redis-differences.md`. `cjson.new`, `cjson.encode_sparse_array`,
`collectgarbage` and `load` are missing, and a script that calls them gets an error that names them.
`TIME` has whole milliseconds, which is a true time. The reproducer therefore still counts five
differences.

## The test

`scripts_agree`, `a_scripts_rare_replies_keep_their_text` and
`an_unknown_subcommand_or_a_malformed_exec_discards_the_block`.

## The cost

None.

## The review

A NUL did not yet end the options of `BITOP`, `SCAN` and `FLUSHDB`, a script's status or error, or a
JSON text. `SCAN` refused an empty cursor, `cjson.decode` took two more kinds of white space and a
second argument, and a big number kept its line breaks. These now match Redis. The tests are those
above, and `a_nul_ends_an_option_of_the_gateways_own_commands`.
