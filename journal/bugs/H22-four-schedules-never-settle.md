# H22: four simulated schedules never settled

## How it showed

Four of 250,000 fresh schedules failed `Settles` at b542b10: 7820025364 with `--harsh`, and
7860004980, 7860005370 and 7860006041 with `--harsh --restless`.

## The cause

There are two. In 7820025364 and 7860006041, two leaders handed a shard to each other for ever. One
of them lay just on the edge of the free regions, and their figures differed by noise. The other
counted it as free and as clearly the best. It did not count itself as surely free, so its strict
choice was the other, and it left although it was far better.

In 7860004980 and 7860005370 nothing was stuck. A new leader was listing its witnesses' records, one
page for each round trip, and the schedule had drawn pages of two ids. With 1,200 records and 220 ms
to the witness, that takes longer than the minute that the judge allows. A real page holds thousands
of ids, so this is the slow recovery of H9 in miniature.

## The fix

A leader now compares itself with the regions that are surely free, and leaves only for one that
surely wins. With that change alone on b542b10, the first two seeds pass.

The second cause went with [H9](H9-no-key-is-served-during-a-fetch.md): pages and rounds of fetches
now grow fourfold in each round trip, however small they begin.

## The test

`gathered_leaders_come_to_rest_though_nodes_figures_differ_by_noise` follows the handoffs in 100,000
random layouts. The old rule goes round for ever in case 27,265. It replaces a test of two cases of
the old rule. `a_leader_on_the_edge_of_the_free_regions_is_not_passed_back_and_forth` plays the two
seeds' layouts in the simulator, each with 100 draws of the jitter. By the old rule the lead goes
back and forth in 12 of each.

`a_long_list_of_records_is_recovered_in_a_few_round_trips` is the scenario of the second cause, with
1,200 records and pages of two.

## The cost

None.

## The review

The new test passed even if leaders never gathered in the first of several equal regions, which the
replaced one had checked. `gathered_leaders_stay_unless_an_earlier_region_surely_ties` checks that
again.
