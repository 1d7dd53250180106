# O3560: "the script could not be read" hid its cause

**Who found it.** The experiment `upgrade`, once, on a crowded machine.

**How it showed.** 73 sends got "TRYAGAIN the script could not be read from the cluster".

**Cause.** A restarted node fetches each script again, and both releases gave that text whatever had
failed. It is no wrong answer, since the script has not been sent and the error invites a repeat. The
experiment had checked already that every write of its load was answered in the end.

It then stopped at the first unexpected text in alphabetical order. That hid any error such as "the
shard did not answer" or "this node has not heard from a majority", so scripts seemed to be singled
out. In 0.4.0 the fetch does not ask whether the node is in touch, and so waits out its timeout. An
outside test got this error from a node of 0.4.0 that was restarted while it was cut off. The new
release refuses at once there, with the true reason. Which failure it was in that one run cannot be
known any more.

**Fix.** The error ends with the reason why the read failed, and the experiment prints all errors.

**Test.** `a_script_that_could_not_be_looked_up_invites_a_repeat_and_says_why`.

**Cost.** None.
