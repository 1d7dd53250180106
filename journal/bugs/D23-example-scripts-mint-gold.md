# D23: the examples' scripts made gold

## How it showed

A purchase at the price -1000 gave the buyer gold. In `game.py`, a match's second winner got an
error and no score, and one value that was not UTF-8 stopped the auditor for good.

## The cause

No script checked its price. All winners of a match used one token on the leaderboard's tag. The
auditor decoded the whole store's changes strictly.

## The fix

The scripts accept only a whole amount, before their first write. The token names the player. The
auditor decodes any bytes, sets aside a change that it cannot read, and moves its cursor only after
its books.

## The test

In `examples/check.py`, which `./test` runs: the three tests of the class `Game`, which also run the
README's scripts.

## The cost

None.
