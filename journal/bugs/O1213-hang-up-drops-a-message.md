# O1213: a completed write's message was dropped with its sender's connection

## How it showed

An outside test of the server found it. Eight notices of eight were lost, and the repeats rightly
published nothing.

## The cause

Only the connection published what came with a reply.

## The fix

The session outlives its socket until all its commands have ended.

## The test

`a_scripts_message_does_not_depend_on_its_senders_connection`.

## The cost

A closed connection keeps its place for up to a timeout.
