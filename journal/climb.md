# The climb to ten times the peak

## The questions for several machines

One machine of 32 cores carries about 2,000 workflows a second with its rig, and 18 machines [held 4,500](where-the-time-goes.md). These need more:

1. Do 1,000 nodes cost or delay anything at the peak?
2. Does the cluster hold 10,000 workflows a second, and then 17,000? What gives way first, and what does a killed coordinator cost there?
3. At the peak, what does the loss of a region cost, and a loss of power on every coordinator? One machine cannot lose unsynced writes on some nodes alone.

A run at 4,500 left its machines over 40% idle. So 10,000 gets twice its 18 machines, and the third question gets 10.
