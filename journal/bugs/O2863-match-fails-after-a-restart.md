# O2863: `restore --match` failed if its node restarted while it listed the keys

**Who found it.** An outside test of the operator's tools, under random restarts.

**How it showed.** Three runs of twelve waited for their node, and then ended with "invalid cursor".

**Cause.** A `SCAN` cursor ends when its node restarts, and the tool took that refusal as final.

**Fix.** It lists that pattern again from the start.

**Test.** `keys_are_listed_again_if_the_cursors_node_has_restarted`.

**Cost.** None.
