# O2008: renaming a region made untouched configs disagree

## How it showed

An outside test of operations renamed a region that `leader_regions` names.

## The cause

The comparison did not translate the former name.

## The fix

It compares what `Stated::settings_for` gives, as `config apply` does.

## The test

`a_renamed_region_keeps_its_leaders_and_configs_may_have_either_name` now looks for complaints.

## The cost

None.
