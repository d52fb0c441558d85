# A lost majority forgot a growth

- **Showed.** Four coordinators. One member of the metadata group was down while the shards grew, and the other two then came back empty. After `recover --accept-loss`, 31 of 40 workflows from before the growth
  answered 503 for good, and `GET /v1/cluster` answered 500. A second `grow` stayed in `copying`. No answer was wrong.
- **Cause.** The metadata went back to the old count. The fourth coordinator had the most complete log of some shards, which names the new one, and a shard serves only while the two agree.
  The reverse stopped a shard too, with any number of coordinators: the metadata kept a growth that the shard's survivor had missed.
- **Fix.** The count only goes forward, and whoever is behind follows.
  - Each coordinator keeps the last topology that it saw (`LastTopology`). A metadata leader that has lost entries asks for them all (`Recall`), and logs the latest growth before any node gets a copy.
    One that was still under way is called off, since a child may be filled with what its parent has lost.
  - A parent whose log lacks the growth serves nothing. It sends its children a late copy, and drops their parts only once each has answered. A child that has run on keeps its own, and an empty one takes the copy.
  - `Survey` leaves out a replica whose group its copy of the topology lacks, which ends the 500.
- **Found on the way.** A shard whose log named no count took that of the latest order. So a second `grow` would have let an empty child serve.
- **Tests.** `LostMajorityTest`, `LostGrowthTest`, `MissedGrowthTest` and `RecallTest`. `growth.pml` loses no entries, so only these cover the rules.

| Not chosen | Why |
| --- | --- |
| Learn the count from the shards' logs | A restarted replica has not applied its log, and a shard resumes only once the metadata serves. Every shard would have to wait for every other. |
| Learn it whenever a coordinator turns up with it | A parent that had served by the old count meanwhile would drop workflows that it has confirmed. |
| Let a child begin empty if its parent has given its part up | That frees every id and key that the shard ever had. A backup loses less. |
| Grow only while every replica runs | A cluster could not grow during a region's outage, and a member can still fail just before the switch. |

## What still needs a backup

- A new shard's survivor never got its copy, and its parent's had seen the seal. That is a shard with every replica empty, and `status` says so. If both have missed the growth and another has been ordered since, both wait.
- No coordinator that saw the growth runs at the `recover`. The shards that one brings back later stay stopped.
