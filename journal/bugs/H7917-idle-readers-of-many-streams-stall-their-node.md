# H7917: idle reads of very many streams stall their node

**Who found it.** An outside test of streams.

**How it shows.** With 200 connections that each waited for 1,000 streams, other writes took seconds or were refused.

**Cause.** Each idle read runs whole every 2 s, and its tries pass no door. Each stream also has a task and a follower of its own.

**Status.** It is open, and was not attempted.

**Test.** `known-issues/slow/H7917-idle-readers-of-many-streams-stall-their-node.py`.
