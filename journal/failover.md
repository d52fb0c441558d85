# Finding the dead, and taking back the living

## Silence is counted, not timed

A node that wakes from its own pause finds every time-out expired, and would give up all its workers at once. So silence is counted in
pulses, and a pulse first waits for each network thread to have a turn. A paused or overloaded node counts slowly. We did not build the timed version.

Requests do not wait for that verdict. Each node announces the terms that it leads, and a higher term moves every open request to the new leader.

## Measured

3 coordinators and 4 workers under `bench chain --share 0.1`. A probe submitted about 45 workflows a second through a surviving node, with no
retries of its own. 32 cores, with a load average of 34 to 104 from other work. No probe failed.

| Fault | Slowest submission, in each trial |
| --- | --- |
| None | 166, 65 ms |
| `kill -9` | 1,052, 640, 865, 886, 729 ms |
| SIGSTOP for 7 s | 1,133, 753 ms |
| SIGTERM | 111, 91 ms |

## The return hurt more than the death

We had expected the election to be the worst moment. But a restarted node got its 8 shards back within a second, with nothing loaded or compiled.
It now compiles the catalog's runbooks before it calls itself fit, and each other node gives it one busy shard every 1.5 s. We made both changes at once.

| After a killed node's return | p99, in each trial | Slowest |
| --- | --- | --- |
| All shards at once (`9826952`) | 1,846, 472 ms | 3,261, 1,022 ms |
| Warmed up (`9c93b26`) | 164, 215, 191 ms | 1,078, 428, 333 ms |

The second row's windows were 4 s longer, which flatters its p99 and not its slowest.
