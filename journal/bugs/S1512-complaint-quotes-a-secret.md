# S1512: a complaint about a config quoted a secret

## How it showed

An outside test pasted a secret as the name of a setting, and as the value of five others. `serve
--check` printed it.

## The cause

Values were removed from only some of the parser's messages, and the later checks quoted what they
refused.

## The fix

An unknown word is shown only if it is within three slips of a known one,
or has under eight small letters, as `mars` does. Invalid names and
addresses are not quoted. A valid name of a node or a region is still shown, as it is in every
status.

## The test

`no_setting_has_a_secret_in_its_place_quoted`, which takes the list of settings from the parser.

## The cost

Some complaints give only the line or the setting.
