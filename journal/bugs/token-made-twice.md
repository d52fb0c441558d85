# A pause, or a long stall of the log, made a `max_rate` token twice

Found by the promises checker (V58), and by seed 30103989.

- **Showed.** With one write allowed in 4 s, two came 1.3 s apart, just after a coordinator woke from a pause of 6.5 s: 5 of 180 buckets. In the seed, 8 calls came in 0.63 s at a rate and a burst of 4.
- **Cause.** An unused token goes back with a date, and counts for less by what its bucket has earned since. That date was the lease's, the last transfer's or the permit's. A keeper that woke from a pause set all three to the present, though its successor had long since earned that token again.
  In the seed, a write held its token through a stall of 16 s. The next keeper assumed that none is spent more than one lease after the last log entry.
- **Fix.** There is one date: the last time at which the keeper's log proved that it led. A lease with tokens runs from then, and every token goes back with its lease's date. While any token is held, the keeper logs at least every 5 s. A next keeper that finds leave in the log takes the buckets for empty now, however old the leave is.
- **Not chosen.** A new field in the lease would have needed a format. Gates of the last release already date an overtaken grant by its end.
- **Test.** `RateThroughFaultsTest.whatAWokenKeeperLendsAndGivesBackIsNotCountedAgain` and `tokensThatAreSpentAfterALongStallOfTheLogAreNotMadeAgain`, which failed before. The first passed until the rig kept a paused node's mail, as a socket does.
- **Cost.** A node that holds tokens has a lease of 10 to 15 s, where it had 15.
- **What remains,** from reading. A call that has its token, and leaves only after the keeper's log has stalled for over 15 s (60 s at one a second or more), is missed by a keeper that takes over just after it.
