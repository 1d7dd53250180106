# D1338: a pop that is given up while its package has no connection loses its element

## How it showed

The work on D1302 found it. A connection broke as a pop took its element, and the call was cancelled
before the package had connected again.

## The cause

The element waits under the batch's token, and the package has no connection on which to send its
QUIT.

## The fix

There is none yet, and none has been tried. The gateway already takes `BATCH ... AGAIN`, the pop and
`QUIT token` in one write. So each package would hand such a batch to a background task, which
connects as soon as it can within half of `once_ttl_s`, and writes that. A worker that exits at once
would still lose the element.

## The test

`known-issues/D1338-pop-is-given-up-with-no-connection.py` is expected to fail.

## The cost

None.
