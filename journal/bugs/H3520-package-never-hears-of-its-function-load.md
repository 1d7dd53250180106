# H3520: A package never got the reply to a slow change of functions

**How it showed.** A reader of the code suspected it. With `request_timeout_ms` at 20 s, and an upgrade
from 0.4.0 not yet finalized, a package's `FUNCTION LOAD` ended with `UNKNOWN` after a minute. The
library was loaded. No release had this.

**Cause.** The reply waits until no call can run by the old code, which then takes nearly a timeout. A
package leaves a connection after 15 s of silence, and each repeat began the wait anew.

**Fix.** A send that gets to the end of the wait settles a token of its batch, even if its connection has
gone. The other sends ask for that token every second, and then answer.

**Test.** `a_repeat_of_a_change_does_not_wait_again`.

**Cost.** A change of functions in a batch writes one more token.
