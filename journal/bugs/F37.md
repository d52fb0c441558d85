# F37. A firing that was once resolved paged again

Found by a tester of the fixes. **[F520](F520.md) has reversed it:** an alert that expires and returns pages again.

- **Showed.** An alert expired while Prometheus was cut off, and came back with the same start time. A later restart, in the safe order, started a second workflow.
- **Cause.** After a resolved notice every repeat counted as late, so none could show that the alert still fired.
- **Fix.** `forkline_seen_at` is true however late it arrives, so it counts after a resolved notice too.
- **Test.** `FiringsTest.oneThatIsSeenFiringAfterItsResolvedNoticeOutlastsARestart`. The finder's script holds, 1 run of 1.
- **Cost.** None. A rule without the annotation still has this bug, as part of [N5](N5.md).
