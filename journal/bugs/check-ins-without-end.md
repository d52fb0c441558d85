# A far replica's mark was never confirmed

**Seen.** With 80 ms to the witness and five submissions a second, the witness used a whole core. It started 230 `check-in` threads a second.

**Cause.** A check-in takes two calls: one gets a ticket, and one uses it. A peer's call for a ticket makes a replica check in again, even while its own check-in is open. The second got a new ticket,
which voided the first's, and each failure began another. On loopback, one ends before the next begins. Meanwhile no peer knew the mark, so a crash beside a lost region would have waited for that region. No data was at risk.

**Fix.** One check-in at a time for each peer. `MarkTest.aFarPeerIsToldOfAMarkByOneCheckInAtATime` never saw the mark confirmed without it.
