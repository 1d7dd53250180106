# H1250: a pop on a busy queue outstayed its timeout

## How it showed

A test of the fix of [W1224](W1224-trim-overtakes-waiters.md), which had caused it, found it. With 50
jobs a second and 150 idle workers far away, `BLPOP jobs 1` took 10 s.

## The cause

Some element was always on offer, so every try was deferred. The pop could answer neither nil nor an
element until its deadline.

## The fix

After 1.5 s, a pop whose time is up takes an element out of turn. Answering nil would have kept the
order, but the pushes' replies show that the list was never empty.

## The test

`a_pop_ends_although_its_key_always_has_an_element_on_offer`.

## The cost

Such a pop passes earlier waiters, as any pop could in 0.4.0. They keep their places.
