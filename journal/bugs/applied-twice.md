# A write that was applied twice after a killed worker

Seen once by the tester of commit and rollback, in a run that kept no times. It did not recur in about 200 more doubts. This is from reading; nothing was run.

- **Showed.** The worker was killed, the script found no write at its mock and resolved it as not applied, and a resume sent it again. The mock applied both.
- **Cause, most likely.** The mock was starved, and read the first request only after the script had looked. `not_applied` is accepted without force only once the sender's process has been replaced, so nothing of Forkline's could have sent it after that look.
- **No fix.** `sender_stopped` says that no byte will leave, and cannot say that the tool is done with those that left. This is the promises' limit for a wrong resolve. The manual now says to allow for the tool's time.
