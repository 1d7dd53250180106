# H454: `onetrip init --add` could destroy the cluster's plan

## How it showed

By reading. A full disk or a power cut during the command could leave `plan.toml` empty or cut short,
and no more nodes could then be added from that folder. A power cut soon after any `init` could also
take back the names of files that it had reported as written.

## The cause

The plan was overwritten in place, and no folder was synced.

## The fix

Each file is written under another name, renamed, and its folder synced. The plan comes last.

## The test

`adding_a_node_replaces_the_plan_in_one_step_and_syncs_the_names`. It watches the calls, and cuts no
power.

## The cost

Two more syncs for each file that `init` writes.
