# UW2: commands' daemons keep room, and a later write hangs

**Found by** the tester of the fixes in workers, after twelve writes of 900 kB on a heap of 256 MiB.

**Cause.** [Our fix](daemon-still-sends.md) puts a report off until its daemons end, and a request's room went back only with the report.

**Fix.** A command gives that room back at once. It keeps no request, and its arguments have their own room.

**Test.** `CommandsTest.daemonsKeepNoRoomFromLaterWrites` hung before the fix.

**Cost.** None.
