# PC3: a full temporary directory stopped every command

- **Found by.** The tester of pools and connectors, a model.
- **Showed.** Not even the command that would have freed the disk started.
- **Cause.** The arguments went through a temporary file.
- **Fix.** The file is made by `memfd_create`. The old way remains for a C library that lacks it.
- **Cost.** None.
- **Test.** `SignalledWorkerTest.aCommandNeedsNoTemporaryDirectory`.
