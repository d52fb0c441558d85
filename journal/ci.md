# CI in one build and a few queues

CI took 35 minutes on 32 cores, and `bin/test` 21 on two. Most of that was waiting in line. Maven tests a module only after the tests of all that it needs.
Spin and the planted bugs began after the last test, and 33 planted bugs and 31 controls each built the tree from nothing.

## What it does now

`bin/junit.sh` builds once and has Maven write each module's class path. `xargs` then feeds JUnit's console launcher from one queue, longest first.
A slow class has its own JVM, and quick ones share one. Lint runs beside that queue, and so do Spin and the simulator, at low priority. A planted bug is
compiled by itself, ahead of the built classes. Every control stays, the simulator's 20,000 seeds too, since they now cost little.

## Whole runs, on 32 cores

| Commit | Time | Result |
| --- | --- | --- |
| 097ecd8b | 12 min 35 s. All had ended after 9 min 22 s but two failing classes, which sat out their time-outs. | 14 failed: seven from that day's changes to the product, and the first three rows of the last table. |
| 30ad4f7f | 11 min 19 s, while other work took about ten cores. | 2 failed: a field that the API's schema lacked, and `MembershipTest`. |

A third run, on the renames and on a quiet machine, took 8 min 44 s and failed: on a field that tests reach by its name, on two test classes of one name, and on [a bug](bugs/uncounted-trees.md).

The fourth, on 78814024, passed in 7 min 30 s.

The cores were full for nearly all of the first two, so the limit is now CPU and not a long test. The sessions of the last table came after these runs.
`bin/test` on two cores took 11 min 27 s on a busy machine, with 17 CPU-minutes apart from its detached nodes. The goal was ten.

## Options

Other work shared the machine, at loads of 70 to 300. That can double a CPU time, so compare within a row.

| Option | Result | Kept |
| --- | --- | --- |
| Surefire for all modules at once | The builds recompiled under each other, and `e2e` alone took 12 min 40 s in three forks. | no |
| The quick compiler only, for Maven | The build took 40 CPU-seconds, against 124. | yes |
| The same for `core`'s tests | 185 CPU-seconds, against 131 with both compilers. `RestoreTest` took 64 s, against 6. | no |
| The same for the simulator's default tests | 183 against 213, which is not worth a second setting. | no |
| The same for the stories' nodes, and one JVM for each module on under four cores | Together with `core`'s setting, `bin/test` went from 14 min 25 s to 11 min 27 s. They were not timed apart. | yes |
| The three old releases built side by side | `.ci/install` took 37 s, against 79. | yes |
| Lint as one `javac` over all sources | 85 CPU-seconds and 18 for the format, against 215 through Maven. But its flags would leave the pom, and it could not skip unchanged modules. It is the next gain on two cores. | no |
| A larger code cache for lint | No change. | no |

## The same tests

Surefire ran 3,431 tests at 467f7b0b. The queue ran 3,691 at 097ecd8b, after a morning of fixes. Their reports were compared by class and method.
Each method that only Surefire had run was gone from its class, and each test method in the sources was run, except the three manual tools that Surefire left out too.
An entry that exits without a report fails, and so does a run of no tests.

## What failed beside other tests

| Failure | Cause |
| --- | --- |
| Every test of one console class | Its cluster drew port 10080, which Chromium refuses. `FreePorts` now starts above it. |
| ChromeDriver exited at its start, once | Not proved. Selenium picks a port without regard to the claims of `FreePorts`, so it now gets one from there. |
| `LateCopiesTest`, once: a hold was lifted by a client that had hung up | Not proved, and not repeated in 567 starved runs. The test counted on the order in which connections take the event loops. It now checks that its request waits on the paused loop, so another failure would be the product's. |
| `MembershipTest`, once: no balance, since two coordinators rightly called themselves starved | Linux's autogroups share the cores among sessions, whatever `nice` says, and each detached node is a session. All test JVMs together had one node's share. Beside six busy sessions, a loop got 0.016 s of a core in the shared session, and 0.40 s in its own. Each entry now has its own, except on under four cores. There it let lint and the simulator hold up the tests, and only 4 of 15 entries had ended after 9 minutes. |
| `RandomFaultsTest`, `SmallHeapTest` and the planted `count-a-wiped-followers-word` | Only in a rehearsal at low priority under a load of 300. The first elected nobody in a minute, the second's node exited, and the third was missed. The second came again, and was [a bug](bugs/uncounted-trees.md). The others were not traced. |

[Changed tests](changed-tests.md) has the checks that were replaced.

## Five failed runs after the third release's features

| Commit | Seconds | What failed |
| --- | --- | --- |
| 7b82ed67 | 649 | Six checks. One was a bug of the product: `on_end` began twice. |
| c73bd0e6 | 610 | Three full-disk stories, since more log was kept; a race in `MembershipTest` |
| c40c1660 | 629 | `LogRetentionTest`; [a write that was released without end](bugs/write-spins-on-a-gone-worker.md) |
| The one before fe4127b1 | 579 | Only the format of one test |
| fe4127b1 | 577 | Only `FullDiskTest#aLogThatIsKeptForAnAbsentReplicaLeavesTheReserveFree`, which the other four had passed |

In the last, a follower did not purge its log. A snapshot that takes 0.4 s repeats it: none is taken while one is being published, and the log since the last but one is always kept.
So the test counted on quick snapshots. It now slows them, and lets small entries follow the large ones, with the same bounds on both logs.
The first form of that failed CI on bd701533, and nothing else did. Its entries were too small to bring snapshots, and so many that the leader rightly dropped its log as well.

## `bin/test` on two cores

From a fresh clone, with the libraries already downloaded, it took 12 min 54 s for 4,354 tests. Both cores were full throughout, so only less CPU helps. The other cores were full too, at loads of 70 to 180, and the same lint cost 215, 262 and 326 CPU-seconds at different times. So these single runs show only large differences.

The largest parts were lint, the nodes of the stories at about 300 CPU-seconds, the simulator and `core`. In the last two, a third of the time went to the optimizing compiler.

| Change, by itself | CPU-seconds before | After |
| --- | --- | --- |
| Less inlining for the simulator | 225 | 148 |
| The same for `core` | 143 | 114 |
| Lint as one `javac`, with the format's check | 262 | 164 |

A whole run with only the first two took 13 min 39 s, under a higher load than the first. `bin/lint` reads its flags from the pom, so they are still in one place, but it can no longer skip unchanged modules. `bin/test -pl MODULE -am` can. It failed as it should on a planted fault of format, one of nullness, and a warning in a test.

**The goal of ten minutes is missed.** With all three changes, `d9eefeba` took 12 min 29 s for 4,416 tests, on two cores set aside on a machine whose other cores were busy. A run beside the whole of CI took 13 min 27 s. The tests' CPU, without their detached nodes, fell only from 20.9 to 19.2 minutes. We have no run on an idle machine. The stories' nodes, which start about 30 JVMs, are the next gain.

## Cores of its own for each entry

CI refused two of five submissions, each for a test that failed only now and then. Twelve entries shared the machine with lint, Spin and the simulator,
and each JVM sized itself for 32 cores. Now one queue takes tests, lint, models and planted bugs. The free cores wait in a pipe, and an entry starts once it has drawn as many as it needs.
Its module and its tag decide how many. Spare cores also hide the bugs of starved nodes, so `bin/stress` keeps a run on full ones.

The first whole run, on eefa9a5e and 32 cores, took 32 minutes for 467 entries, and **the goal was 25**. Other work used some cores in its first minutes and its second half.
Its failures were in assertions, seeds, lint and one planted patch. None was traced to a stall.

| Part | Core-seconds held |
| --- | --- |
| Tests | 33,000 |
| Planted bugs and their controls | 13,400 |
| Models | 900 |

The held cores were 71% busy. Those sums alone take 25 minutes, so the goal needs fewer cores for each cluster, or cheaper planted bugs.

| Option | Result | Kept |
| --- | --- | --- |
| The earlier releases built one at a time, since two Mavens that download at once damaged a jar | `.ci/install` took 148 s. | no |
| Side by side and offline, and then one at a time for those that lack a library | With an empty repository, three of five were built offline. Not timed on 32 cores. | yes |
| Unlisted classes of `e2e` and `sim` in shared JVMs | One such entry started last, took 335 s, and ran alone for three minutes. Each now has its own entry. | no |
| Fewer cores for the clusters that were under half busy | Reckoned at one minute, and not tried. | no |
| The fault runs' data in memory | Not tried: syncs would cost nothing, which changes the test. | no |

The changes after that run have not been timed in a whole one.
