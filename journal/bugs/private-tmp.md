# A stop of the worker's unit deleted the files of commands that outlive it

- **Found by.** A tester, a model, by reading.
- **Cause.** Since [SI5](SI5.md) the unit signals only the worker. But with `PrivateTmp`, systemd deletes the service's temporary directories when it stops.
- **Fix.** `/tmp` is a tmpfs, which lasts as long as any process has it. `/var/tmp` is the machine's.
- **Test.** `SignalledWorkerTest.norDoesItsStopDeleteTheFilesOfWhatGoesOn` only reads the unit. `systemd-analyze verify` objects to none of its settings. No running systemd was at hand.
- **Cost.** Files in `/tmp` take memory, and `/var/tmp` is no longer private.
