# D1-lead. A passing read error cuts a sound log

Found by the tester of disks, a model. It was the first lead of that report.

- **How it showed.** With one failed read on each of three intact disks as they started, 17 of 20 accepted workflows were gone.
- **Cause.** `LogFiles` took any exception from Ratis's reader for damage, and that reader throws alike for wrong bytes and for a failed read.
- **Fix.** `Sectors` reads the bytes, and gives some up only when the same read has failed 12 times in about 3 s while the disk took a write and a sync each time. `Segment` then judges them in memory.
- **Test.** `BadLogDiskTest.aReadThatFailsForAMomentCutsNothing`. Without the fix it failed, though by an exception after the log was judged damaged: its unreadable file is a link to a directory, which cannot be cut.
- **Case.** It has none.
- **Cost.** We now parse Ratis's segments ourselves. Reads that fail for over 3 s on every disk, while writes work, still count as damage; the files are then in `damaged/`.
- **On the way.** Reading a second time with Ratis's reader was dropped, since an error that comes and goes would pass for damage.
