# A restart of all coordinators with one wrong clock seemed slow

**No fault was found.** On overloaded cores it had held submissions for 54 s, and for 27 s with right clocks.

Five coordinators with five replicas shared three busy cores, and were killed and started again. The one with the wrong clock started up to 4 s before the others. Each row ran once, with no load.

| Its clock | The last node answers HTTP | 15 submissions are accepted |
| --- | --- | --- |
| Right | 15.2 s | 16.7 s |
| An hour fast | 11.6 s | 13.9 s |
| 30 days slow | 13.2 s | 15.1 s |
| 5 s fast | 12.3 s | 15.2 s |

Nearly all of it is the start of the slowest JVM, whose answer every group needs. No node was seen to wait for the time for more than about half a second.

By reading, five that hear each other agree at once, whatever one clock says. `ClusterClock.PATIENCE_MILLIS` holds a start for 10 s only if a coordinator is unheard and no majority's readings lie within 200 ms.
Starved nodes can meet that, but it would not explain 27 s.
