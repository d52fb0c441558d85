# F82. A worker voted for its own machine's wrong clock

Found by a tester of the fixes. It came with [D6](D6.md).

- **Showed.** One coordinator of three stayed dead. Another came back three hours fast, beside a worker with `locks`. The cluster took the fast time, repeated a page, and cut a `wait` short.
- **Cause.** A worker counted as a witness unless it had a coordinator's place. A place is narrower than a machine: `locks`, a container or another user each make a new one.
- **Fix.** Every place begins with its host's boot id, and that is now compared. Nothing new is stored or sent.
- **Test.** `WorkerClocksTest.norHasOneThereWithLocksOrAnotherUserOrContainer`, which failed before.
- **Case.** The finder's script holds, with a cluster that waits and says why. D6's `fast` still holds. With `nolocks`, the finder's script fails. Each ran once.
- **Why `nolocks` fails.** All its nodes are in one place, and a worker in the place of both coordinators still counts, as D6's `fast` needs. Only a clock that is faked for each process can differ there: on a real machine, the two read their one clock again, and agree.
- **Cost.** Two coordinators that disagree now wait for an operator if every worker is on one of their machines. Without Linux there is no boot id, and virtual machines on one host each have their own, so workers there still count.
