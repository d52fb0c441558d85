# The fourth format, and the end of the old gates

## The problem

Some 120 lines in 65 files asked whether the cluster still had format 1 or 2. Each had a second branch that the simulator never ran, and 31 bug files speak of an upgrade.
So nodes now roll only from the last release. Older data must still open whole.

## How the old branches become unreachable

| Option | Verdict |
| --- | --- |
| Migrate the files before the node starts | Reasoned only. The format is replicated state, so each replica would have to reach the same result from a different log. |
| Keep the usual rise, and lead no shard until then | Reasoned only. It waits for every member, a worker and 10 s, and the API would need a gate of its own. |
| The metadata leader raises the format before it gives any node a copy | Chosen. A node without a copy already serves and leads nothing, so one condition guards all. It first rose to 3 only, but keys that 0.1 spelled need messages of format 4, so it goes straight there. |

## Refusing an older node

Links and Raft connections need format 3. That alone left a node that starts beside older ones waiting, with a line in its log, and the operator would go on to the next node.
So a coordinator whose data has an older label first dials its seeds for 3 s, and exits if one is older. That comes before the stores are opened. `MixedReleasesTest` compares every file's checksum.
The label is no longer repaired below format 3, since that was a write.

## What still asks about an older format

`Metadata`, `MetadataSnapshot` and `Command` do, since a replica replays old entries. `Context.newestRules` and `Resumption.origin` do only so that stories can start
a workflow with the first dialect.

## What is reserved

Several features change the same records at once, so each new thing has its name and its home here before anyone builds it. It enters the code with its feature, marked
`@Since(Formats.FOURTH)` and last in its record. We did not add the components ahead: each would be dead code that every constructor must pad, and a feature that is dropped would leave its field in the format for ever.
A runbook's or a tool's new fields need no place, since their source is what is stored, and `NewerSyntax` takes any field that 0.2 lacks as new.

| Feature | Stored | Sent |
| --- | --- | --- |
| `together`, `at_once` | `Phase.Doubting.ofGroup`, `Progress.members`. Settled members are `Progress.items`, with `StepRecord.item`. | `Request.Resolve.index`, `NextStep.doubts` |
| What only an error's words told | `Phase.Ended.unrecorded`, `Write.Stage.Due.unsent`, `mayRepeat` in `Doubt` and `Write.Stage.InDoubt` | |
| `settle` | `Write.Stage.Checking`, `Write.Order.check`, `settledBy` in `StepRecord`, `Applied` and `Receipt` | An ordinary read; `Retrying.checkingWith` |
| Undo | `Progress.undoing`, with its cause and its entries; `Progress.Stop.undo`. An undo's `WriteId` has the step `undo:<id>`. | `Request.Cancel.undo` |
| The lock | `Fact.LockChanged` in the key's shard, with the holder and the line; `Phase.Locking`; `Progress.lock`; `Phase.Ended.skippedFor` | `LockMessage`, by `ShardMail` |
| Signals | `Progress.signals`, `Phase.Listening`, `Role.SIGNAL`; `onResolved` in an alert's route | `Request.Signal`, `Reply.Signalled`, `Inherit.signals` |
| `on_end` | `OwedNotice.ending` | |
| Blocks | `included` in a runbook's source; `Progress.passed`; `Write.Order.included` | `KeyMessage.Claim.included` |
| Labels, versions | `Submission.labels`, `Submission.version`, `Summary.caption`, `AlertRoute.labels`, `Namespace.deleted`; a list for each label in the store | `Submit.particulars`, `Query.labels`, `Cause.FORBIDDEN`, `NodeStatus.api` |
| Pools, commands | `Allowance.Calls.pools`. A pool is a `Token` named `NAMESPACE/POOL`. | `Downlink.Echo`, `GatewayMail` |
| `prepare: all`, `share_for: fresh` | Nothing | Nothing |
| Scouts, hints | The kind of each `Phase.Discarded` | `ToolCall.noCache` |
| Growth | `Topology.growth`. `Fact.RemitChanged`, and the five facts after it. | `Consignment`, `Headway`, three proposals, `Adopt.descent`, and `shards` in all that is addressed by the count |
| Subsets of workers | Nothing | `Downlink.Coordinators.berths`, `Downlink.Directions`, `Uplink.Ties`, `WorkerSubset.Summons` |
| Near workers, shared heartbeats | Nothing | `Downlink.Ping`, `Uplink.Pong`; between replicas, `Heartbeats` and `Agreed` |
| Proof of a current disk | Nothing in the data directory | The latest start that a peer knows of a replica |
| History files | `Summary.contents`; a snapshot with an `INVENTORY` has label 2; a compressed step starts with a zero | The same |
| The positional codec | Told apart from older rows and entries by their first bytes | The same |

## What failed

0.2 accepted a backup of format 4 whose manifest used nothing new, though its shards might. Format 3 had solved this with a marked flag beside the number.
`@NamesFormat` now makes the number itself the label, for every later format too.

## The fixture

The fixture of format 3 had been written 80 commits before the release. 467f7b0b has now written it. Its lists of names did not change.

## The reviewers' five cases that rolled from c462a9c

Four hold when they roll from 467f7b0b. `upgrade-shifts-writes` needs the first release's reading of NaN to reach its starting state, so it was run as a stopped upgrade from c462a9c,
and so was `upgrade-stops-shard`. Both hold: the three open writes end in doubt, and none is repeated or passed over. Each ran once.

## Tests that went with their code

`SecondUpgradeTest`, `BalanceTest`, and single tests of `PlacementTest`, `VolumeStoreTest`, `AlikeNamesTest`, `UsesTest`, `SubmissionCheckTest`, `HedgingTest`, `RefutationsTest`, `FoundLimitTest` and `ParcelTest` checked only what ran beside formats 1 and 2.
`ShortRunTest` and `MixedReleasesTest` now roll from 467f7b0b. The latter also upgrades both older releases with all nodes stopped.
