# F100. Two wrong clocks of five set the cluster's time

Found by a tester of the fixes. It is [D6](D6.md) with five coordinators.

- **Showed.** After a power cut, three of five came back, two with wrong clocks, and the operator ran `recover`. The cluster took a time that was a day slow, and swallowed a page. With fast clocks it repeated one.
- **Cause.** After 10 s the median of any three was taken. That outvotes one wrong clock, and five may have two.
- **Fix.** A median counts only if more clocks lie on each side of it than can be wrong, or if all that answer agree. Otherwise the saved time and the workers decide, as between two, or the cluster waits and says why.
- **Test.** Three stories of `ClusterClockTest`, of which seven runs failed without the fix.
- **Case.** The finder's script holds with slow clocks and with fast ones, and so do F82's `nolocks` and D6's `fast`. Each ran once.
- **Cost.** Three of five with one wrong clock now wait too, if nothing shows which it is. They look exactly like three with two clocks that are wrong alike.
- **Limit.** If all that answer are wrong alike, they still set the time, as the promises say. Waiting for the silent would bring back [M2](M2.md).
