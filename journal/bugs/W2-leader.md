# W2. A worker went on sending after `sender_stopped`: the leader's half

Found by a review of the worker and the links between nodes.

- **Showed.** A truthful `not_applied` was accepted while the first attempt was still in a socket, and the page came twice.
- **Cause.** A time-out was reported as the attempt's end.
- **Fix.** The leader applies the time-out itself, from the worker's figure, and keeps the sender until its worker reports that the socket is closed. The place at the tool is freed at the time-out, as before.
- **Test.** `WriteAttemptsTest.aSenderThatLingersPastTheTimeOutHasNotStopped`, which failed before. The simulator requires that nothing leaves a sender that counts as stopped. The original case broke on its own script, as [W2](W2.md) describes, so it gave no verdict.
- **Cost.** `not_applied` gets 409 for up to a minute after a time-out.
