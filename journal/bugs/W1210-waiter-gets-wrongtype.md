# W1210: a waiter for two keys got WRONGTYPE in place of its element

## How it showed

An outside test of the server found it. The first key had been set to a string, and the second was
pushed to.

## The cause

Each try looked at all the keys again.

## The fix

A try that follows an offer looks only at the offered key.

## The test

`a_waiter_is_served_although_another_of_its_keys_has_got_another_type`.

## The cost

A flag in the program.
