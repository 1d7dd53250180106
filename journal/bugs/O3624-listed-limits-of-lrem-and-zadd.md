# O3624: LREM and ZADD were refused within their listed limits

**Who found it.** An outside test of the limits.

**How it showed.** An `LREM` of every eighth of 16,000 elements, and a `ZADD` of 11,000 members with
fractional scores to a new key, were over the limit on steps. So they are on 0.4.0.

**Cause.** The tables gave figures for cheaper cases. Over 16 even spacings, the longest list in which `LREM`
worked had 15,100 elements at worst. `ZADD` took 10,950 members with scores between 0 and 1, and 10,750 with
the longest scores.

**Fix.** The tables say 14,000 and 10,500. The limits are unchanged, since a command must have the same
result on every node that may replay it.

**Test.** `a_removal_fits_the_listed_limit_however_its_elements_are_spread`. The figure for `ZADD` has none.
