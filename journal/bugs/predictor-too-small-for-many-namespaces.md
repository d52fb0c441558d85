# Many busy namespaces left the predictor no room to learn

- **Showed.** On 24 coordinators with 63 namespaces of `incident`, 4% of calls were guessed, and the wait was `parallel`'s.
- **A wrong lead.** `stats` said that the servers had not shown room, which it says after any one refusal. We searched the guard for a quarter of an hour. The same report's JSON had the answer: `owner.team` was guessed right 4 times in 100.
- **Cause.** The predictor had 48 MiB on a node of any size. One such namespace has 49 topics, and takes 13 MB after 4,000 workflows. So tables were dropped as fast as they were filled, which also took 3% of a coordinator's CPU.
- **Fix.** It gets a sixteenth of the heap, from 48 MiB to 1 GiB. What is saved, and handed to a new node, stays within 48 MiB.
- **Test.** `TablePredictorTest.aLargeHeapHoldsManyBusyNamespacesAndSavesWhatASmallOneCould` fails with the old limit.
- **Left.** Past about eighty such namespaces, or fewer on a small heap, all of them lose their guesses together. Nothing reports that the predictor is full.
