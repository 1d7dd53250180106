# D1207: an element was put back twice after once_ttl_s was raised

## How it showed

An outside review found it. Four lists of sixteen had their one job twice after a long pause.

## The cause

The put-back was repeated for the present setting's time, though its token had the life of the
earlier one.

## The fix

It is repeated for ten minutes, whatever the setting, and its token lives longer than that. The
token is derived from the pop's, so two sends of a batch that is given up share it.

## The test

`a_batch_that_is_given_up_returns_its_element_once` covers the shared token. No test raises the
setting, on which nothing depends any more.

## The cost

None.
