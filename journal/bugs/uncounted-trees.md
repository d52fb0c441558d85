# Short bodies with large trees ended a node on many cores

- **Showed.** `SmallHeapTest.bodiesWhoseTreesAreLarge` ended its node of 256 MiB in a whole run of CI on 32 cores. That class's node had also exited once before, which was put down to load.
- **Cause**, by reading. A body of up to 64 KiB was counted only once its tree was built. That tree can take 2.4 MB, and every core may be building one.
- **Fix.** Every body asks for room first. The size below which a tree is not counted assumed ten threads, and let them take half the heap. It now follows the cores, and allows a twelfth.
- **Test.** `TreeRoomTest`, which failed without the fix.
