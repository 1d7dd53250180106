# H493: a node whose clock was reset to 1970 refused its own certificate

**How it showed.** With TLS, a node was restarted with its date in January 1970, as after the loss
of its clock's battery. It exited, saying that its certificate was not valid yet. Without TLS it
serves by the majority's date.

**Cause.** The library that makes the certificates has them begin in 1975.

**Fix.** They begin in 1970. Certificates from an earlier version or another authority keep their
dates, and a node whose clock is outside those still exits with that message.

**Test.** `a_certificate_is_good_on_a_machine_whose_clock_was_reset`.

**Cost.** None.
