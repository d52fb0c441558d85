# F6. A job was submitted again within a `Retry-After`

Found by the second tester of clients and connectors.

- **Showed.** A new submit came after 30 s of 60.
- **Cause.** The job's time-out forgot the pause.
- **Fix.** It passes on what is left of it.
- **Test.** `JobMachineTest`, which failed before. Its script holds.
