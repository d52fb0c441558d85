# K1. Held writes filled the heap

Found by the project's own journal, simulator and tests.

- **Showed.** 450 held writes of 4 MB ended two coordinators, and one again after a restart.
- **Cause.** A write kept its arguments, its step kept a second copy, and every replica and leader read them all as it started.
- **Fix.** `KeptOrder` drops arguments over 4 KiB once they are stored, and reads them back for each attempt, under a room. A progress keeps stand-ins for its items and its doubt. `Store.writes` gives only their size.
- **Test.** `ArgsRoomTest` weighs what a leader can reach, and failed before. The original case holds. At ten times its load, on three shared cores and the same heap, all 4,500 writes were held, released and made once, and no node exited. That took 25 minutes. An earlier run was ended after 14, with 4,067 held.
- **Cost.** A read of the store for each attempt at a large write. Those wait for room in the order in which they came, whatever their priority.
- **What went wrong.** The simulator's own log took the size for the arguments, which failed its seeds on main for some minutes.
