# S17: complaints quoted secrets, and anybody could read the data

## How it showed

A private key that was put in `tls_key` in place of its path was printed in the error, as was a
password in a `users` list of strings. Without the systemd unit, the data folder and its files could
be read by every user of the machine.

## The cause

The parsers of TOML and PEM quote what they cannot read, and an error about a file quoted its path.
The node made its files with the usual mask.

## The fix

A complaint drops a value of the wrong type, a wrong `access`, an address with an `@` and any line
of a PEM file. It names the setting instead of a path that leads to no file. A node sets its mask to
077, and closes its data folder to others.

## The test

`complaints_never_quote_a_secret`, `complaints_never_quote_a_key` and
`only_its_owner_may_read_a_data_folder`.

## The cost

A program that copies the data folder must run as its owner.

## The review

Of 21 more configs with a secret in the wrong place, two had it quoted: as the name of an unknown
setting, and as `log_level`. Both were left, since the operator needs to see those words.
