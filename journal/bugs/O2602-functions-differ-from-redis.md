# O2602: a function's errors named a hash, and LIBRARYNAME minded case

## How it showed

An outside comparison with Redis found both.

## The cause

A call runs as a script, and got the errors of one. The listing used the matching of keys.

## The fix

Under version 0.5 the error names the function and `user_function`. The listing ignores case.

## The test

`errors_name_their_function_and_a_listing_ignores_case`.

## The cost

None.
