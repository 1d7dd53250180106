# S7353: writes that were held back started after their password was revoked

**Who found it.** An outside test of how features cross.

**How it showed.** A node was paused with five writes of untagged keys behind another. Their user was removed. The
node woke, closed the connection, and wrote all five.

**Cause.** The lease and the login were checked when a command was read, and not when it was sent.

**Fix.** They are checked again wherever a command has waited: behind other keys, at the door, behind all earlier
replies, or for a script. `AUTH` and `RESET` wait while commands are held, so those cannot start under another login.

**Test.** `writes_that_were_held_back_do_not_start_once_their_password_is_revoked`.

**Cost.** A held write gets `TRYAGAIN` if its node has no lease when its turn comes. `CLIENT KILL` drops held writes
too.
