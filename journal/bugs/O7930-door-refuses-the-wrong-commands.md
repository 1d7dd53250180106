# O7930: the door refused for other shards' shortages, and refused light connections

**Who found it.** A review of 0.6.0's design, an outside test at its limits, and the door's new model.

**How it showed.** Beside one hot shard, a pause of 2.8 s had another shard's commands refused. In a surge, light connections were refused
with the heavy ones of their user. A client without tokens that had many cheap commands under way starved beside costly scripts. And a line of
thousands of connections outlasted its shortage.

**Cause.** The door had one line and one debt for all shards, knew only a command's age, and called sixteen connections at a pass.

**Fix.** Each shard has [a fair line and a debt of its own](../a-fair-door.md), and as many are called as it has room for.

**Test.** The stories in `crates/gateway/src/door/model/stories.rs`, of which four fail with the old door, and
`hundreds_of_costly_pipelines_end_and_their_users_light_connection_is_served`.

**Cost.** Under a shortage, a connection with over 32 commands at hand or under way gets half of a light one's share. A debt is paid up to 2% more slowly
in the model.
