# K28: a rebuild crawled between busy machines, and flooded a long link

**Who found it.** The trials at the full size.

**How it showed.** A node took in 9 MB/s, and one rebuild had not ended after 1,050 s. Over real packets with such jitter, a copy stayed
near a tenth of its link.

**Cause.** The pace took jitter for a queue of its own, and each such cut lowered its idea of the link. Its test gave it delays without
the kernel's smoothing. With that, it also overshot long links, and took the resulting queue for a longer route.

**Fix.** [A new pace](../pace-of-copies.md), whose rate follows the delay as a window's does, and which learns how large jitter is and how long it lasts.

**Tests.** `it_uses_over_half_of_any_link_and_rarely_makes_a_queue` and `the_jitter_of_busy_machines_is_not_taken_for_a_queue` now
smooth their delays, include 200 ms, and ask for more. In that model the old pace queues for half of the time.

**Cost.** Under jitter a copy uses more of its link, and so keeps a queue of tens of milliseconds there for a part of the time. A source's
threads now yield more, so a copy from a node with no idle core should be about half as quick. It has not run at the full size.
