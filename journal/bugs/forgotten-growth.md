# A lost majority forgets a growth

**Open. Only the 500 is mended.**

- **Showed.** Four coordinators. One member of the metadata group was down while the shards grew, and the other two then came back empty. After `recover --accept-loss`, 31 of 40 workflows from before the growth
  answered 503 for good, and `GET /v1/cluster` answered 500. A second `grow` stayed in `copying`. No answer was wrong.
- **Cause.** The metadata went back to the old count. The fourth coordinator had the most complete log of some shards, which names the new one, and a shard serves only while the two agree. The new shards are in no topology.
- **It takes** a survivor that is outside the metadata group, so four coordinators or over five. Where all are members, the most complete log has the growth.
- **Mend of the 500.** `Survey` leaves out a replica whose group its copy of the topology lacks. Any node whose copy is from before a growth could have met that.
- **Left.** The metadata would have to learn the count, and the new shards' members, from the shards' own logs. A parent whose survivor also missed the growth would then have to give up what its children hold. Until then, restore a backup.
- **Tests.** `LostMajorityTest.statusAnswersThoughTheMetadataHasForgottenAGrowth`, and the marked one after it.
