# H2502: a gateway took all its past freezes off its trades' deadlines

## How it showed

A reading of the deadlines found it. After one long freeze, each later leap of the date, however small,
made all the trades that were under way overdue.

## The cause

A leap is forgotten after the session's timeout, and the session of transactions' steps has none.

## The fix

It goes by its callers' timeout. That costs nothing.

## The test

`the_session_of_steps_does_not_add_an_old_freeze_to_a_new_one`.
