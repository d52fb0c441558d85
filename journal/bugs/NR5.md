# NR5. One slow guess held up writes at a quick server

Found by a tester of the fixes of reads.

- **Showed.** A page waited 24 s behind the only open call of a server that had answered eight at once.
- **Cause.** Calls of 40 ms fell between the ticks of [the proved load](HE2.md), which stayed at 0 or 1.
- **Fix.** Below four calls, a write also goes by half the load that was counted.
- **Test.** `CrowdedServerTest.oneGuessHoldsNoWriteAtAServerWhoseCallsWereTooQuickForProof`.
- **Cost.** A server of three slots or fewer is not protected if its count has more than doubled.
