# W572: a script could not list long values that were alike

## How it showed

`HGETALL` of 1,000 JSON values of 300 bytes, which differed in a serial number, ran out of steps.
And a table with keys of 32 bytes or more came out of `cjson.encode` in another order than in Redis.

## The cause

Lua hashes about 32 bytes of a string, where Redis's copy hashes all. Such values collided in the
table of strings, which took quadratic time.

## The fix

`guest/strings.c` hashes every byte. Up to 256 bytes the hash is Redis's, and longer strings are
taken a word at a time.

## The test

`a_script_lists_long_values_that_differ_only_in_a_serial_number`, and a line of `scripts_agree`. One
of the runaway scripts in `sandbox.rs` ran away only through this bug, so its loop is now endless.

## The cost

Each new string of over 32 bytes takes more steps: by counting instructions, up to about 60, and
about one more for each 40 bytes beyond 256. A review found that scripts reach the limit 12% sooner
when they get values of 1 MB, and at least a third sooner when they list values of 256 bytes.
