# NR5. One slow guess held up writes at a quick server

Found by a tester of the fixes of reads.

- **Showed.** A page waited 24 s behind the only open call of a server that had answered eight at once.
- **Cause.** Calls of 40 ms fell between the ticks of [the proved load](HE2.md), which stayed at 0 or 1.
- **Fix.** Below four calls, a write also goes by the counted load divided by the number of nodes, and by two at least. Stale counts cannot swell it more than that.
- **Test.** `CrowdedServerTest.oneGuessHoldsNoWriteAtAServerWhoseCallsWereTooQuickForProof`, and the next, which failed while the load was only halved.
- **Cost.** A write still waits where guesses hold all the room that a server has shown, as it should. With more nodes, quick calls show less.
