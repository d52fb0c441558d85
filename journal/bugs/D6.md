# D6. One slow clock of two set the cluster's time

Found by the tester of disks.

- **How it showed.** With one node dead after a power cut, a clock that was a day slow won. A page was swallowed, and a later one repeated.
- **Cause.** Of two clocks that disagreed, the earlier was always taken.
- **Fix.** A tie is never guessed. Each node saves the agreed time every 5 s, and a clock that is before that loses. A node with no saved time waits twice as long, so that the other decides. Otherwise the workers' clocks decide, which their heartbeats now carry. With no witness the cluster waits, says why, and reads its wall clocks again, so setting the wrong one needs no restart.
- **What was not enough.** The saved time alone: a clock that is slow by less than the outage looks exactly like a shorter outage beside a fast clock. Taking the later clock would trade the swallowed page for waits cut short and keys freed early.
- **Test.** `ClusterClockTest`, `WorkerClocksTest`. The first fails when the earlier clock is always taken.
- **Case.** `slow-clock-after-a-power-cut` holds, and so does `fast`, which the worker decides: 1 run each.
- **Cost.** One small synced write every 5 s, and 8 bytes and a name in each heartbeat. Two coordinators that are over 0.4 s apart serve nothing until a clock is set, or a third machine answers. At first a worker in a container, or with `locks`, counted even on a coordinator's machine, which [F82](F82.md) mended.
