# S16: a password with a NUL logged in, and locked the true one out

## How it showed

`AUTH` with a user's password and a NUL behind it succeeded. If that was the user's first login
since the node started, the true password was refused from then on.

## The cause

HMAC pads a short key with zeros, and replaces a key of over 64 bytes by its digest, so other bytes
have the same slow hash. The node remembers a fast hash of the first bytes that pass, and compares
later logins with that.

## The fix

Only text without a NUL can be a password. That leaves out the padded forms, and all but about one
digest in a hundred million. `onetrip password` has always read text, and now refuses a NUL.

## The test

`bytes_with_a_passwords_hash_neither_log_in_nor_lock_its_user_out` tries both forms.

## The cost

A hash that another program made from bytes that are not UTF-8 no longer logs in.
