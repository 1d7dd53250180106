# D1007: wrong clocks that crept together in a minority of the nodes took the date along

## How it showed

A reading of the documents found it as an assumption that the promises do not make. In the
simulator, two nodes of five served while the large region was down. Their wall clocks gained 8%,
and the date followed without bound.

## The cause

A majority of the regions confirmed a node's date each time, however far that had come since a right
clock had last confirmed it.

## The fix

Under half of the nodes move the date only by half a second and one part in a thousand. A slower
creep cannot be told from the drift that monotonic clocks are allowed.

## The test

`wrong_clocks_that_creep_together_do_not_take_the_date_along_while_most_are_silent`.

## The cost

Such a minority no longer corrects monotonic clocks that are further out than is assumed. To the
nodes that is the same run as the creep, so the test of it now uses the promised drift, over 40
minutes. At 19%, `a_minority_whose_monotonic_clocks_are_far_off_serves_and_is_corrected_by_the_rest`
checks what can still hold.
