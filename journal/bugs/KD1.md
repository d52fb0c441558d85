# KD1 and KD2: a drain does not wait for a slow line

- **Showed, KD1.** On real processes, a pool's worker got SIGTERM while a write's reply of 330 kB was crossing a line of 32 kbit/s. It exited 60 s later, and the write went in doubt.
- **Cause.** The 60 s for which a drain waits for leaders also ran while its outcomes waited for the line.
- **KD2,** from the code. A drain ends after 3 s on a link that answers, even if it holds a staged write. With a longer round trip, that write's release reaches nobody, and it is in doubt.
- **Fix.** Those 60 s stand still while a report waits for the line, and a drain lasts until each staged write has been released or withdrawn.
- **Test.** `DrainTest`.
