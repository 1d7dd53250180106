# W3602: a function ran after its library was not found

## How it showed

An outside test sent `FUNCTION DELETE` twice, as a client does whose connection is lost. The second got
`Library not found` at once, and an `FCALL` after that still ran and wrote.

## The cause

Only a change that succeeded waited until no node uses an earlier copy of the libraries. But a refusal
can tell of another change, which is still waiting.

## The fix

`Library not found` and `Function ... already exists` wait as a success does, also in a batch's repeat.
Errors in a library's text do not, since they depend on no other library.

Nor does `Library ... already exists`. Programs that load without `REPLACE` meet it at every start, or
before every call. It promises no version of the code, and a node whose copy lacks a function fetches
another.

## The test

`no_function_runs_once_its_library_was_not_found`.

## The cost

Those two errors take as long as a change, which is 2 s, or 9 s beside a node that has just restarted.
The commands behind them wait for 2 s, or for 9 s before finalizing. A test of this fix found that a
pipeline with three such errors between writes then times out.
