# H10: idle connections kept the queues of their deepest pipeline

## How it showed

After 1,500 connections had each sent 6,000 pipelined reads and fallen idle, a node with `memory_mb
= 256` held 534 MB for good.

## The cause

The queue of replies and the two lists of outcomes grew with a pipeline and never shrank. Each
connection also kept up to 128 KiB for input and 32 KiB for output.

## The fix

They all shrink as they empty. An idle connection keeps 16 places in each list, and 4 KiB each for
input and output.

## The test

`a_pipeline_that_has_been_answered_leaves_no_long_queue`. The reproducer's node now holds 61 MB.

## The cost

A connection that sends one deep pipeline after another allocates its queue for each.
