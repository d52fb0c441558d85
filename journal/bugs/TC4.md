# TC4. An early job that nobody could use kept its tool's place

Found by the tester of the core.

- **Showed.** At a tool with one place, the real job waited for a stale one, or for that of a workflow which was cancelled beside a doubt. A deadline passed, and no page left.
- **Cause.** A step's turn dropped only the jobs with other arguments. A stop dropped reads only at the workflow's end, which an open or doubted write puts off.
- **Fix.** The turn also drops jobs that are too old, or from before a barrier. A stop drops every early read at once.
- **Tests.** The last four of `RefutedJobTest`, which failed before.
- **Cost.** None.
