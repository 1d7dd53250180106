# W3561: the Rust client took a job's refusal for a final error

**Who found it.** A reader of the fixes for full disks. The bug came after 0.4.0.

**How it showed.** A large trim on a nearly full disk gave `Error::Failed("TRYAGAIN ...")`, so its
caller would not try again.

**Cause.** A leader refuses a job through its log. The list of such replies lacked this one, so it
passed for the command's own error.

**Fix.** It is on the list. We checked the other reason for which a job is refused, and that was there.

**Test.** `the_rust_client_is_told_that_a_job_without_room_may_be_tried_again`.

**Cost.** None.
