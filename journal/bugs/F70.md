# F70. A wait for guesses ended a write's retries

Found by a tester of the fixes. It is what remained of [F49](F49.md), and a lead of [F40](F40.md).

- **Showed.** A page's retry waited 25 s for another workflow's wrong guesses, and failed at its next 429. A resend that waited as long missed its tool's window, and was in doubt.
- **Cause.** At a tool with a declared limit, all of the time at the gate counted as the limit's. Nothing tied the wait to the window.
- **Fix.** The gate says how much of the wait was for guesses. A resend waits for half of what is left of the window at most.
- **Test.** Two stories in `WriteRetryTimeTest`, and `CrowdedServerTest`, which failed before.
- **Case.** The finder's script holds, 1 run of 1 for each form.
