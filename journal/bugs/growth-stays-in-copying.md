# A growth stayed in `copying` on starved cores

Found by looping `GrowthTest` with about 600 runnable threads, and by a tester's case with 16 shards on a part of one core.

- **Showed.** The test gave up after a minute, 41 s of it in `copying`. The case ended by itself after 90 s.
- **Cause.** The seal begins when every parent is close at one look, and a parent was close only while its rounds took under 625 ms. In two traces of the case, a fifth of the rounds that carried anything took longer, and 3 in 100 over 1,250 ms.
- **Fix.** Five seconds after a copy has caught up, rounds of up to 1 s will do, since two of them fit the seal. The last attempt keeps the old limit, so the wider one alone never ends a growth. The seal's own 2.5 s are untouched.
- **Test.** `ShipperTest#aGrowthEndsThoughSomeRoundIsAlwaysSlow`, which never ended before.
- **Cost.** A growth that would have waited may pause for longer, or have its seal lifted and copy again. At most 4 of 2,000 simulated runs take another course.
- **Wrong guesses.** That this was the whole cause: replayed on those traces, the fix saves 0 and 2 s of about 25. And that a child's answer was lost for 3 s as it raised its term: the question does follow a new leader.

## Still open: `copy-restarts`

A parent's new leader copies from the start, and its children may first need an election, for a later term than its own. On starved cores that first round took 3 to 8 s.
Nodes that call themselves sick in turn hand shards on more often than that: the traces have 27 and 21 copies for 16 parents, and the log of the failed test is full of hand-overs.
Nothing is lost, and the shards serve on.

| Option | Why not |
| --- | --- |
| Seal though a parent has just begun again | Its copy would not fit the seal, and three such seals end the growth. |
| Keep leaders in place during the copy | A sick node would keep its shards for as long as the copy takes. |
| Resume the copy | It needs the set of changes in the log, which is a new format. |

None was built. The last test of `ShipperTest` is expected to fail.
