# One name, one meaning

## The problem

A review counted 47 class names that the server used twice or more, over 95 files, and many that were riddles: `Desk`, `Door`, `Tab`, `Bustle`.
Two earlier rounds left the renames for last, and never made them, since they conflict with all other work.

## How it was done

One commit, made by a throwaway script while nobody else edited. A search and replace could not tell three `Exchange`s apart, so the script took each reference from javac's
resolved trees. Variables and accessors that bore a riddle's name followed their class. Each planted patch was applied, renamed like any source, and made again.

These kept their names: records that are stored or sent, the predictor's and the client's public types, the nodes' main classes, and `replication`'s `Engine`.
Where one of them had a namesake, the namesake changed. Nested classes may still share a name, since their owner tells them apart.

The benchmark, the fault runs, the simulator, the checker, the models and the planted bugs moved to `rigs/`.

## The names

Older entries of this journal use the names on the left.

| Package | Renamed |
| --- | --- |
| `api.admin` | `Proposal` → `ProposedDefinitions`, `Cluster` → `ClusterRoutes`, `Hosts` → `AllowedHostRoutes`, `Controls` → `ControlRoutes`, `Audit` → `AuditRoutes`, `Namespaces` → `NamespaceRoutes`, `Quotas` → `QuotaRoutes`, `Runbooks` → `RunbookRoutes`, `Tokens` → `TokenRoutes`, `Tools` → `ToolRoutes`, `Sources` → `DefinitionBodies` |
| `api.alerts` | `Fate` → `AlertWorkflowState` |
| `api.http` | `Access` → `RouteAccess`, `Answer` → `ApiAnswer`, `Backlog` → `UnreadAnswers`, `Exchange` → `ApiRequest`, `Seats` → `OpenRequestBudget`, `Turns` → `RouteThrottle`, `Lobby` → `ConnectionQueue`, `Parking` → `WaitingRequests`, `Wire` → `ApiJson`, `Catalogs` → `CatalogAccess`, `Changes` → `CatalogChanges`, `Fields` → `RequestFields` |
| `api.observe` | `Ration` → `PerSecondLimit`, `Tallies` → `CommitCounts` |
| `api.workflows` | `Bulk` → `BulkRoutes`, `EventStream` → `WorkflowEvents`, `Filter` → `WorkflowFilter`, `Listing` → `ListingRoutes`, `Replies` → `RefusalProblems`, `Workflows` → `WorkflowRoutes` |
| `cli` | `Topic` → `HelpSection` |
| `cli.explain` | `Schedule` → `CriticalPath` |
| `cli.remote` | `Connection` → `ConnectionOptions`, `Inputs` → `CommandInputs` |
| `cli.workflow` | `Bulk` → `BulkOptions`, `Filter` → `FilterOptions`, `WorkflowView` → `WorkflowPrinter` |
| `coordinator` | `Parts` → `CoordinatorWiring`, `Node` → `RunningCoordinator`, `Spreading` → `RestoreSpread` |
| `coordinator.admission` | `Door` → `AdmissionController`, `Tab` → `TenantUsage` |
| `coordinator.backup` | `Pauses` → `BackupPauses`, `Reminding` → `ProgressStream` |
| `coordinator.catalog` | `Authority` → `AdminAuthority` |
| `coordinator.health` | `Health` → `HealthMonitor`, `Illness` → `HealthVerdict` |
| `coordinator.membership` | `Allegiance` → `ClusterBinding`, `Bystanders` → `OldDiskWitnesses`, `Recovery` → `ForcedRecovery`, `Invitations` → `LeadRequests`, `Succession` → `EarlyElections`, `Strays` → `StrayReplicas`, `Ramp` → `LeadRamp` |
| `coordinator.peers` | `Futures` → `LinkedFutures`, `Question` → `PeerQuestion`, `Topic` → `PeerTopic`, `Strangers` → `UnknownPeers` |
| `coordinator.process` | `Sealed` → `ChecksummedFile`, `Trees` → `FileTrees` |
| `coordinator.routing` | `Listing` → `ShardListing` |
| `coordinator.shard` | `Term` → `LeaderShell`, `Loop` → `Mailbox`, `Pace` → `BatchTimer`, `Mishap` → `LeaderCrashes`, `Services` → `NodeServices` |
| `coordinator.sharing` | `Courier` → `SharingMail` |
| `coordinator.workers` | `Hearing` → `WorkerSilence`, `GoBetween` → `WorkerRelay`, `Departed` → `LostWorkers` |
| `core.guard` | `Exchange` → `LeaseProtocol`, `Gate` → `CallGate`, `Route` → `ServerPath`, `Seats` → `LedShards`, `Tally` → `GateCounts`, `Roll` → `LeaseHolders`, `Vouching` → `KeeperProof`, `Lending` → `TokenLog`, `Purse` → `WasteBudgets`, `Rivals` → `SubmittedLoad`, `Tenancy` → `HeldLease`, `Lingering` → `LingeringSlots`, `Fading` → `FadingSum`, `Pass` → `CallPermit`, `Pending` → `PendingLogWrite` |
| `core.guard.servers` | `Bend` → `LatencyKnee`, `Brim` → `FailureLoad`, `Schedule` → `DueQueue`, `Care` → `LossAtStake`, `Rhythm` → `ReportInterval`, `Visit` → `ServerCall`, `Gauge` → `LoadMeasurements`, `Scale` → `LogScale` |
| `core.predictor` | `Tally` → `AnswerCounts`, `Expert` → `ClueTrust` |
| `core.room` | `Room` → `ByteBudget`, `Room.Portion` → `Reservation` |
| `core.shard` | `Attempt` → `ReadAttempt`, `Attempts` → `OpenReadAttempts`, `Call` → `ReadCall`, `Delivery` → `WriteDriver`, `Journal` → `PendingFacts`, `Logbook` → `ProgressLog`, `Entry` → `StepRecorder`, `Errands` → `OffThreadEvals`, `Agenda` → `TenantScheduler`, `KeyGuard` → `KeyLocks`, `KeyLinks` → `ShardMail`, `Seat` → `ShardTerm`, `Surroundings` → `NodePorts`, `Suspects` → `Quarantine`, `Reads` → `WorkflowReads`, `Requests` → `ClientRequests`, `Services` → `LeaderParts`, `Pauses` → `ReadPauses`, `Lease` → `AttemptPermit`, `Inheritance` → `InheritedSlots`, `Offering` → `SharedAttempt`, `Precedents` → `SharingBarriers`, `Turnout` → `PreparationUptake`, `Vetting` → `SubmissionCheck`, `Warming` → `ConnectionWarming`, `Orphans` → `OrphanedWrites`, `Stopwatch` → `TimeGained` |
| `core.sharing` | `Commons` → `SharedReads`, `Board` → `LocalQuery`, `Register` → `KeptQuery`, `Causes` → `VectorClock`, `Correspondents` → `SharingPeers`, `Shelf` → `RecentReplies`, `Seeker` → `CallSearch` |
| `core.speculation` | `Draft` → `PlanDraft`, `Futures` → `SampledFutures`, `Level` → `ForkLevel`, `Value` → `FacetValue`, `Wiring` → `GuessableFacets`, `Quotes` → `WorkflowPrices` |
| `core.worker` | `Desk` → `WorkerState`, `DeskEvent` → `WorkerEvent`, `DeskEffect` → `WorkerEffect`, `Attempts` → `WriteAttempts`, `Reads` → `HeldReads` |
| `replication.disk` | `Manifest` → `SnapshotManifest`, `Room` → `DiskSpace`, `Snapshots` → `ReplicaSnapshots`, `Tip` → `LogTip` |
| `replication.host` | `Gate` → `TrustFilter`, `Peers` → `GroupCalls`, `Recovery` → `ReplicaRecovery`, `Solitude` → `SoleMemberCheck`, `Steps` → `MemberSteps` |
| `replication.ratis` | `Applier` → `RatisMachine`, `Backlog` → `LogRetention`, `Insides` → `RatisInternals`, `Parts` → `EntryChunks`, `Fuse` → `Watchdog` |
| `replication.recovery` | `Poll` → `RecoveryPoll` |
| `replication.wire` | `Codec` → `MessageCodec`, `Connection` → `ReplicaConnection`, `Credentials` → `ReplicaHandshake`, `Dialer` → `ReplicaDialer`, `Network` → `ReplicaNetwork` |
| `runbook` | `Rehearsal` → `DryEvaluation`, `Address` → `ToolAddress`, `Catalog` → `KnownTools`, `Credentials` → `ToolCredentials`, `Definition` → `ParsedDefinition`, `Roster` → `ItemRows` |
| `runbook.expression` | `Access` → `AccessPath`, `Forecast` → `SizeEstimate`, `Ration` → `WorkRation`, `Tariff` → `WorkCosts` |
| `runbook.file` | `Draft` → `UncheckedDocument` |
| `runbook.tool` | `Outcome` → `WriteVerdict`, `Replies` → `ReplyReader`, `Request` → `ToolRequest`, `Requests` → `RequestBuilder` |
| `store` | `Applier` → `FactWriter`, `Engine` → `RocksOptions`, `Snapshots` → `StoreSnapshots`, `Troubles` → `DamageListener` |
| `transport` | `Bustle` → `FlushCoalescer`, `Role` → `NodeRole`, `Standing` → `TokenStanding` |
| `transport.certs` | `Authority` → `CertificateAuthority` |
| `worker` | `Rehearsal` → `WorkerWarmUp` |
| `worker.call` | `Bars` → `BarredReads` |
| `worker.http` | `Connection` → `ToolConnection`, `Ending` → `RequestEnding`, `Exchange` → `HttpExchange`, `Tap` → `BodySink`, `Trickle` → `PacedTasks`, `Backlogs` → `UnacceptedWrites` |
| `worker.mcp` | `EventStream` → `SseReader`, `Leg` → `SessionRequest` |

## Renamed in 0.4

Stored and sent records, such as `Glimpse`, `Remit` and `Farewell`, again kept their names. [The packages of `runbook`](packages-of-runbook.md) changed too.

| Module | Renamed |
| --- | --- |
| `cli` | `Cast` → `MockTools`, `Cue` → `MockReply`, `Reach` → `AllNamespacesOption`, `Shape` → `LocalClusterOptions` |
| `coordinator` | `Abridging` → `PageTrimmer`, `Heirs` → `SplitShards`, `Leeway` → `DelayTolerance`, `Nursery` → `NewShardFounder`, `ReplyIntake` → `ReplyPacing` |
| `core` | `Account` → `SpeculationAccount`, `Brakes` → `Bottlenecks`, `Commission` → `WorkflowSpec`, `caching.Echoes` → `EchoedArgs`, `predictor.Echoes` → `CluePatterns`, `Horizon` → `StalenessCutoff`, `Inheritors` → `InheritedReadUsers`, `Itinerary` → `LinkPlan`, `OlderTexts` and `OlderWrites` → `Migrations`, `Persistence` → `ReplyStickiness`, `PieceEchoes` → `RepeatedPieces`, `Supposition` → `WhatIf`, `Swamping` → `MassTimeouts`, `worker.WriteAttempts` → `ReceivedWrites` |
| `replication` | `Deadlines` → `ChannelDeadlines`, `Rivalry` → `SplitVoteGuard` |
| `runbook` | `StepsReader` → `BlockReader`, `Workings` → `RenderedValues` |
| `store` | `Orphans` → `OrphanedRecords`, `Thinning` → `HistoryCompaction` |
| `transport` | `Naps` → `TickSleeper` |
| `worker` | `Caller` → `ToolCaller`, `Glimpses` → `BodyPreviews`, `Grant` → `TokenGrant`, `Inflation` → `BodyDecompressor`, `Keeper` → `PipeKeeper`, `Originals` → `SentDigests`, `Orphans` → `OrphanReaper`, `Resolutions` → `HostLookups`, `Will` → `CleanupPlan` |
