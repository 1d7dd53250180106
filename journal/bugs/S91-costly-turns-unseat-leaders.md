# S91: handshakes and short, costly commands unseated leaders

## How it showed

In the review of S5, strangers sent TLS hellos on 9,000 connections at once: there were 32
elections, and another client waited 4.2 s. A read-only user with 100 connections sent `COMMAND
INFO` inside a doomed `MULTI`: there were 16 elections, and a wait of 6.8 s.

## The cause

A handshake took no turn at all. A turn counted words and bytes, which miss a command whose reply is
thrown away or which asks every shard. And each of the 64 connections that a pass calls ran at least
one command, however costly.

## The fix

Handshakes take turns in the strangers' queue. A turn counts as at least one command for each 8 µs
that it has taken. After 20 ms of turns, the rest of those called go first in the next pass. Neither
attack now caused an election, and the waits were 0.24 s and 1.1 s on a crowded machine.

## The test

`costly_turns_are_spread_over_passes_and_all_are_had` and
`short_commands_that_are_costly_take_several_turns`.

## The cost

The gateway reads the clock once for each command, and once for each turn.

## The review

The peer port had been left out, for strangers and for users: see
[S511](S511-handshakes-on-the-peer-port-stop-the-cluster.md) and
[S510](S510-rust-clients-hold-the-network-threads.md).
