# D1515: a node that found only its store deleted it

## How it showed

A test of the operator's tools kept `store/` on another disk, and started a node of one region
without the rest of its folder. The only copy of the data was deleted.

## The cause

No format file and an empty log were taken for a first start that had broken off.

## The fix

A store that has tables is no half-made one, so its folder counts as damaged. With one region the
node then refuses to start and changes nothing, and otherwise it sets the folder aside.

## The test

`a_store_without_the_rest_of_its_folder_is_kept`.

## The cost

None.
