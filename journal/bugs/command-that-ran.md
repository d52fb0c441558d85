# A command that had run was failed as unstarted

**Fixed.** It broke the promise of one effect for each key.

- **Showed.** A script stopped a service, and then its own `setsid ./start.sh` failed. The write failed as "cannot be started", which freed its key, so one shared key took effect three times.
- **Cause.** Programs start through `setsid`, and the worker took an exit of 126 or 127 with `setsid`'s words for proof that the program never ran. A stricter match would not do: a program can say anything.
- **Fix.** `ProgramFile` looks for the program and its interpreter before anything starts. Every exit after that is unknown, unless the config lists it as `failed`.
- **Test.** `CommandsTest.aWriteThatRanIsNotTakenForUnstartedWhateverItSays`.
