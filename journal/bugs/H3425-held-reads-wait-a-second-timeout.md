# H3425: reads that are held back as a bulk load wait a second timeout

This bug is open, and the latest fix of H2607 caused it. A test of that fix pipelined 2,600 GETs
while a majority's disks hung, and 552 were answered after 20 s. A read's timeout begins when it is
parsed. Once a load's command has timed out, its reads that arrived over a timeout ago should be
refused. With no fault, 40 connections of 200 slow scripts each also got their last replies after 13
and 17 s, which nobody has traced.

On an idle cluster, 20 connections that each pipelined 500 GETs of one key had 2 to 30% refused,
against 43% before that fix. The shard's room fills although the loads are slowed down.
