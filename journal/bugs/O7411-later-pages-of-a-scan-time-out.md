# O7411: pipelined later pages of two large sets timed out

**Who found it.** An outside test of the commands.

**How it showed.** `SSCAN` with a cursor, on two untagged sets of 90,000 members in one pipeline, got `TRYAGAIN` after 10 s.

**Cause.** A later page is long. But only the members of a short one travel to another shard's decision, which so lacked others in each try.

**Fix.** A page of a collection that has travelled in part is short.

**Test.** `later_pages_of_large_sets_share_an_attempt`.

**Cost.** A scan whose pages are pipelined with other untagged keys takes more pages.
