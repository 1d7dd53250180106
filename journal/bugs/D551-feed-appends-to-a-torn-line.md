# D551: `onetrip feed` appended its first change to a torn line

## How it showed

A full disk ended a run within a line. The next run went on in that line, so in five runs of six its
first change was in no valid line of the file.

## The cause

The program did not look at how its output file ended.

## The fix

If the file does not end with a line break, or cannot be read, it writes one first. The torn line
stays, since others may be reading the file, and its change comes again.

## The test

`a_line_that_an_earlier_run_tore_spoils_no_other`.

## The cost

None.
