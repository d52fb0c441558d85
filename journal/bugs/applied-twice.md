# A write that was applied twice after a killed worker

Seen once by the tester of commit and rollback, in a run that kept no times. It did not recur in about 200 more doubts.

- **Showed.** The worker was killed, the script found no write at its mock and resolved it as not applied, and a resume sent it again. The mock applied both.
- **Cause, most likely.** The mock was starved, and read the first request only after the script had looked. `not_applied` is accepted without force only once the sender's process has been replaced, so nothing of Forkline's could have sent it after that look.
- **Ruled out.** `DeadSenderTest` tells that story, also with a new leader after each move. `not_applied` is refused until the worker has exited, and only then does a resume send the write, once. Nor does a killed worker's kernel go on sending: a write's socket was already set to be reset as it closes.
- **No fix.** `sender_stopped` says that no byte will leave, and cannot say that the tool is done with those that left. This is the promises' limit for a wrong resolve. The manual now says to allow for the tool's time.
