# F42. On a busy machine, live replicas never heard each other

Found by CI, where `RandomFaultsTest` gave up waiting for a leader in three of its tests.

- **Showed.** Groups whose members were all running had no leader for a minute. Each member waited for answers from the same few others.
- **Cause.** A probe was interrupted after one election time-out, and a pre-vote at the end of its round. That closed the connection, so the next question dialed again. A listener that had once fallen behind by that time-out accepted only connections that were closed already, and its queue grew for good. db653faf has this too.
- **Fix.** `Peers` lets such a call run on when nobody waits for it, so its connection is kept. Its member gets no other probe or pre-vote from that replica meanwhile.
- **Test.** `GroupCallsTest`, whose two tests fail without the fix. `RandomFaultsTest` is unchanged.
- **Case.** Eight long runs at once, on two cores beside four busy loops: 8 of 8 failed before, with up to 383 connections queued at one listener. After the fix 8 of 8 passed, with at most 5 queued at all listeners.
- **Cost.** After a partition that drops packets, a member is asked again only once the open call has ended, within its time-outs of 2 s to connect and 3 s to greet.
- **Wrong guesses.** A slow disk, and starved virtual threads. Sparing only the probes passed too, but the queues still grew, from the pre-votes. Sparing every pre-vote in `Peers.call` failed `EarlyElectionTest`: only those of Ratis are ever interrupted.
