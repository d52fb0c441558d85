# PO1: a command that had run was failed as unstarted

- **Found by.** The tester of pools, a model. It is also KN1, which the set-aside work calls `command-that-ran`.
- **Showed.** A script acted, and then its own `setsid ./helper` failed. The step failed as "cannot be started", which freed its key, and a resume acted again.
- **Cause.** Programs start through `setsid`, and exit 126 or 127 with that program's words passed for proof that nothing ran. No stricter match would do, since a script can say anything.
- **Fix.** `ProgramFile`, taken from the set-aside work, looks for the program and its interpreter before the start. Every exit after that is unknown, unless it is under `failed`. That work still read the text of a failed start, which could be the relay's. There is no relay now, so a failed start is proof.
- **Test.** `CommandsTest.aWriteThatRanIsNotTakenForUnstartedWhateverItSays`.
- **Cost.** A binary that Linux cannot load, as for want of its loader, leaves a write in doubt and a read retried.
