# Older releases at the edge

Five formats had left some 70 checks of the cluster's format in the code, most of them for peers of 0.2. The simulator runs only the newest format, so it never took those branches.

**Decision.** A node-by-node upgrade starts only from 0.3. From anything older, all nodes stop first. The metadata's leader already withheld a copy that was too old until it had raised the format. So no leader ever serves below format 5, and the checks for 3 and 4 could go.

A pool's worker must run 0.3 too. To keep those of 0.2 would have cost a few lines, but nothing would have tested them.

**What stays.** Whatever reads older records, and whatever replays an older log in the way that it was first applied: `Command.follows`, the store's rows and `OlderKeys`.

**Tests.** Stories used to make old records by running today's code at an old format, which needed the code that went. `OlderRecords` now strips from each fact what is newer than a format, on its way to the store.
A tester upgraded 77 to 200 random runbooks from each of the four older builds, with all nodes stopped, and saw them differ only in newer fields and wording.
