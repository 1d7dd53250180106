# D1338: a pop that was given up while its package had no connection lost its element

## How it showed

The work on D1302 found it. A connection broke as a pop took its element, and the call was cancelled
before the package had connected again. A call that was cancelled with its reply on the way lost it
too.

## The cause

The element waited under the batch's token, and only a QUIT on the pop's own connection put it back.

## The fix

Each package sends GIVEUP in the background, on a new connection, until a node confirms it.

The first plan was to send the batch again with a QUIT behind it. But that runs the pop if the first
send never came, which a BLMOVE cannot undo, and a quick reply can be written before the QUIT is
read. An option of BATCH would not do either, since 0.4.0 refuses the header and then runs the pop
with no token.

A program that ends before GIVEUP gets through has died with its reply on the way, which loses an
element in Redis too.

## The test

The two cases `pop_that_is_given_up_with_*` of the packages' table, and
`a_pop_that_is_given_up_elsewhere_returns_its_element_once_and_takes_no_other`.

## The cost

A connection and one or two writes for each pop that is given up. A Node program ends that much
later.
