# O3582: compare.py could not copy a set with a long name

**How it showed.** In an outside test of the clients, `--repair` was refused for a set with a name of
4 KiB and 1,000 members of 2 KB, which the check had said would fit. The program of 0.4.0 sent one member
at a time.

**Cause.** It sized its blocks by the members alone, but a node writes the key's name with each.

**Fix.** It counts the name for each item.

**Test.** `test_collections_with_long_names_are_copied` in `clients/tests/moving.py`.
