# F48. A restart let an old doubt swallow a later page

Found by a tester of clients.

- **Showed.** A loop's item, or a held workflow, came to a key in doubt long after its window. After a restart and a resolve it took the old reply, and never paged.
- **Cause.** A new leader took the step's turn for the time at which the claim had begun to wait.
- **Fix.** `Progress.keyWait` logs that time with the doubt. A hold clears it.
- **Test.** `LateResolveTest` has both stories, checked by mutation. The finder's script holds for the loop, 1 run of 1.
