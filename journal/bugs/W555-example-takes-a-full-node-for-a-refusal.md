# W555: the Java example took a full node's error for the answer to its order

## How it showed

The first send was applied and its reply lost. The repeat met a node at `max_connections`, and the
example threw that error as it would throw `POOR`.

## The cause

It took every error but `TRYAGAIN` and `UNKNOWN` for the order's answer. So did the examples in Go,
JavaScript and C#.

## The fix

They repeat after that error too. The C# example has still never been compiled.

## The test

`test_nor_does_it_end_with_the_error_of_a_full_node` in `examples/check.py`.

## The cost

None.
