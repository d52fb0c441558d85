# D6. One slow clock of two set the cluster's time

Found by the tester of disks.

- **How it showed.** With one node dead after a power cut, a clock that was a day slow won. A page was swallowed, and a later one repeated.
- **Cause.** Of two clocks that disagreed, the earlier was always taken.
- **Fix.** Each node saves the agreed time every 5 s. The earlier clock now loses if it is before that time and the later one is not. A node with no saved time waits twice as long, so that the other decides. The tie is logged with the difference.
- **Test.** `ClusterClockTest`. It fails with the fix taken out.
- **Case.** `slow-clock-after-a-power-cut` holds, and so does `fast`, 1 run each.
- **Cost.** One small synced write every 5 s. A clock that is slow by less than the outage still wins a tie of two: it looks exactly like a shorter outage beside a fast clock. Waiting for the dead node would leave `recover` without effect.
