# H8108: one cut link ended cursors, tracking and backups in a region with only gateways

**Who found it.** Outside tests of the core and of the operator's tools.

**How it showed.** With only the link to the leaders' region down, `FEED NOW` and `CLIENT TRACKING ON` got `TRYAGAIN`
there, and no backup began.

**Cause.** Fences and markers are questions to the leaders' nodes, and questions went only over direct links. Leaders do
not move for the sake of such a region.

**Fix.** Those questions go by way of a node that reaches both ends. Others, such as those of `status`, still show what
a node reaches by itself.

**Test.** `cursors_and_backups_go_round_a_cut_link_to_the_leaders`.

**Cost.** Two new messages between nodes. A backup's pause lasts for the longer way round.
