# F407. A leader that is split off with one peer puts its open writes in doubt

Found by the promises checker (V23), and traced by a tester. **It is open.**

- **Showed.** A leader and a follower were cut off from the third coordinator and all workers. After 6.6 s its open write was in doubt. Under `on_doubt: continue` the step carried on, and the real reply was lost.
- **Cause.** `Hearing` blames the node only if a peer hears workers, or if no peer answers.
- **Test.** `HearingTest.twoThatHearNoWorkerBlameThemselvesWhileTheThirdIsSilent` is expected to fail.
- **Why it is open.** No fix has been tried. Waiting while a member is silent needs a bound, since all workers and one coordinator may really be dead.
