# W576: `string.format` took nil, false or any word for zero

## How it showed

`string.format('%.0f', '1,200')` answered `0`, and the script went on to set a wallet to that. Redis
raises an error.

## The cause

The fix of [W6](W6-lua-computes-other-numbers.md) converts the argument again, in a `_Generic` that
does not evaluate the library's own conversion. That was also where its type was checked.

## The fix

The second conversion checks the type.

## The test

Two lines of `scripts_agree` try every conversion with what is no number.

## The cost

None.
