# W8530: an element went back into the list that had replaced its queue

## How it showed

An outside test paused the workers' node just as their queues' only jobs were taken, and replaced
each queue by RENAME, COPY or SORT. Each then held the old job before the new one.

## The cause

A loan did not say whether its key had gone by a pop or by a RENAME, and a renamed queue may come
back. So no replacement of an absent key ended the loan.

## The fix

The loan notes a RENAME, until the key exists again. Without that note, a replacement ends it. After
a RENAME the element still goes back under the old name, whatever list is there by then, since
dropping it would lose it.

## The test

`an_element_enters_no_list_that_has_replaced_its_emptied_queue`.

## The cost

One bit in the loan.
