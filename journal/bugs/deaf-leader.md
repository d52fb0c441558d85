# A leader that could not listen blamed its worker

Found by `ShortRunTest` in CI, on starved cores, and traced from that run's logs.

- **How it showed.** `COORDINATOR_LOSS_NO_DOUBT`: a write was in doubt because "worker w0 cannot be reached". No fault had touched w0, and the tool had answered 200 thirteen seconds before.
- **Trace.** The leader's node, c0, logged the doubt at 44:50.6, and had not called w0 silent. It was the other way round: c1 found c0 silent at 44:49.9, and both c1 and w0 closed their links to it at 44:52. c0 noticed that only at 44:54.8. So its network thread was held up while its leaders ran. No thread dump shows what held it.
- **Cause.** A node counts silence in pulses, which wait for its network threads. But a leader counted its questions to a sender on its own thread, so it blamed the worker for answers that its node had not read.
- **Fix.** A question counts only if the node's last pulse is at most 0.5 s old. The same goes for the one that must go unanswered before a sender's exit is believed.
- **Test.** `DeafLeaderTest` fails without the fix. `WorkerSilenceTest` ties it to the pulse. The stall was not reproduced on real processes.
- **Cost.** An overloaded node takes longer to report a real doubt.
- **Wrong guess.** That the worker had been starved, and the rule should excuse that.
