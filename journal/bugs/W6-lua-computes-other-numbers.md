# W6: scripts computed other numbers than on Redis

## How it showed

`string.format('%x')` of a negative number gave zeros, `bit` gave other results above 2^51, and a
seeded `math.random` gave other numbers. A `big_number` or `verbatim_string` reply became an empty
array.

## The cause

C leaves it open what becomes of a number that does not fit an integer. WebAssembly saturates, where
x86-64 wraps or gives the lowest integer, and Lua's integer had 32 bits instead of 64. `bit` and
`math.random` were written anew with other algorithms.

## The fix

The guest is compiled without the saturating conversions, and with a Lua integer of 64 bits.
Unsigned conversions follow x86-64. `bit` and `math.random` use the algorithms that Redis uses. This
also mends `string.sub`, `string.rep`, `select`, `unpack` and `struct.pack` with such numbers.

## The test

`scripts_agree` compares the new lines of `scripts.lua` with a real Redis, and
`a_scripts_rare_replies_keep_their_text` has the replies.

## The cost

A conversion takes a few more instructions, so scripts count slightly more steps. As in Redis, the
bounds of `math.random` are now cut to 32 bits.

## The review

A comparison of 9,000 expressions with Redis found that `0/0` was printed and packed with the other
sign. The host makes every computed NaN positive, so that all machines agree, where x86-64 makes it
negative. The guest now turns the sign wherever a NaN enters or leaves a script. The few that are
positive in Redis, such as `math.asin(2)`, now differ instead, and are listed. `string.char`, the
limit of `gsub` and the offsets of `cmsgpack` also took numbers beyond 32 bits otherwise than Redis.
`scripts_agree` has all these cases.
