# Older releases at the edge

Five formats had left some 70 checks of the cluster's format in the code, most of them for peers of 0.2. The simulator runs only the newest format, so it never took those branches.

**Decision.** A node-by-node upgrade starts only from 0.3. From anything older, all nodes stop first. The metadata's leader already withheld a copy that was too old until it had raised the format. So no leader ever serves below format 5, and the checks for 3 and 4 could go.

A pool's worker must run 0.3 too. To keep those of 0.2 would have cost a few lines, but nothing would have tested them.

**What stays.** Whatever reads older records, and whatever replays an older log in the way that it was first applied: `Command.follows`, the store's rows and `OlderKeys`.

**Migrations.** What an older record of a shard means today is now all in `core.state.Migrations`, but for two rules that need a leader's state: a pause of format 3 (`ReadPauses.inheritEnd`), and the arguments of a resume from before it (`BegunWrites`).
It lies beside the records, which ask it themselves, as `Write.State.tries` does. In a package above them, every reader of a write would have had to remember to ask.
Four more parts stay with what they depend on: `Codec` decodes the bytes of formats 1 to 3, `HistoryInRows` is a table of the store, `Command.follows` replays the catalog's log, and `OlderKeys` is a protocol between leaders.

**Tests.** Stories used to make old records by running today's code at an old format, which needed the code that went. `OlderRecords` now strips from each fact what is newer than a format, on its way to the store.
A tester upgraded 77 to 200 random runbooks from each of the four older builds, with all nodes stopped, and saw them differ only in newer fields and wording.
