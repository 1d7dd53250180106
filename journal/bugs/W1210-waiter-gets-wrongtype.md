# W1210: a waiter for two keys got WRONGTYPE in place of its element

## How it showed

An outside test of the server found it. The first key had been set to a string, and the second was
pushed to.

## The cause

Each try looked at all the keys again.

## The fix

A try that follows an offer passes over keys of another type. At first it looked only at the offered
key, which caused [W2100](W2100-waiter-passes-over-an-earlier-key.md).

## The test

`a_waiter_is_served_although_another_of_its_keys_has_got_another_type`.

## The cost

A flag in the program.
