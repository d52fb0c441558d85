# F407. A leader that is split off with one peer puts its open writes in doubt

Found by the promises checker (V23), and traced by a tester.

- **Showed.** A leader and a follower were cut off from the third coordinator and all workers. After 6.6 s its open write was in doubt. Under `on_doubt: continue` the step carried on, and the real reply was lost.
- **Cause.** `Hearing` blamed the node only if a peer heard workers, or if no peer answered.
- **Fix.** While nobody who answers hears a worker and any member is silent, a worker's silence says nothing. Members are compared by name, so a node that is only joining answers for none. Both places that give up on a worker, `Senders.check` and `Delivery.awaitBoundWorker`, go by that. The wait ends after 600 checks, or 5 minutes, since all workers and one coordinator may really be dead. Only a worker that is heard renews it, so a member that comes and goes cannot make it endless.
- **Test.** `WorkerSilenceTest`. Its first test of this was expected to fail until the fix.
- **Case.** 24 open writes, with a bare majority split from the rest and from 3 workers. Before, with a split of 20 s, 24 lost their reply on 3 coordinators, 24 on 4 and 13 on 5; with no split, none did. After, none did on 3 (20 s), 4 (8 s) or 5 (40 s). With the far side frozen for good, all were in doubt within 365 s, on an overloaded machine. Each is 1 run.
- **Cost.** If a coordinator and every worker are lost, and nobody can prove that the workers have exited, a doubt shows after 5 minutes instead of 7 s, and a cancel or a deadline waits with it. No call is held up, since there is no worker to make one. Once a new worker is heard, a resend still waits 5 s for the old one, which can take it past a short `deduplicates`. A split that outlasts the 5 minutes ends in doubts, as before.
