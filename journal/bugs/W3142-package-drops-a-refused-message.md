# W3142: A package's `PUBLISH` that got `TRYAGAIN` was dropped, and answered 0

## How it showed

An outside test of the clients published through each package at a node that was cut off. Nobody heard
the messages.

## The cause

Only a batch's first send publishes the messages that it begins with. The packages said `AGAIN` even if
they knew that nothing had run.

## The fix

If all of such a first send is refused, the next counts as a first send too. A batch that was partly
answered still loses them, as any message may be lost in a fault.

## The test

`refused_message_goes_out_unless_an_earlier_send_may_have`.

## The cost

None.
