# D5. One wrong clock dated a restore

Found by the tester of disks.

- **How it showed.** With the founder's clock an hour slow an old firing paged again, and with it fast a new one was withheld.
- **Cause.** The restore's time was one reading of that machine's wall clock.
- **Fix.** The time stays open, so that every alert counts as older, until the metadata leader logs the agreed time. The cluster takes no work before that.
- **Test.** `MetadataLeaderTest`. It fails with the fix taken out.
- **Case.** `restore-with-a-slow-clock` holds, and so does `fast`, 1 run each.
- **Cost.** An alert that begins while the cluster starts is in doubt.
