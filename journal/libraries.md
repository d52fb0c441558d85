# What we assume of our libraries

Each row is something that a promise rests on, where it was checked, and what came of it. Ratis 3.3.0 was read from its source jars. For the
others no source jar could be had, so we read the nearest source that could, and ran a test against the real jar wherever a row names one.

| Library | We run | We read |
| --- | --- | --- |
| RocksDB | 11.8.1 | 11.9, before its release |
| Netty | 4.2.20 | 4.2.8-SNAPSHOT |
| Vert.x | 5.2.3 | 5.2.0-SNAPSHOT |
| MCP Java SDK | 2.2.0 | 2.1.0-SNAPSHOT |

## Ratis

| We assume | Checked in | Verdict |
| --- | --- | --- |
| An entry is synced before it counts | `SegmentedRaftLogWorker.flushIfNecessary`, `BufferedWriteChannel.flush`; `SyncTest` | Holds. Unsafe and asynchronous flushing are off by default. |
| A leader commits nothing that its own disk lacks | `RaftLogBase.updateCommitIndex` | Holds. |
| A new segment's name is synced | `StartLogSegment` | It is not, so we sync it. Ratis reports a truncation when it queues it, not when it runs it, so we tell a new segment by its inode: `LogFilesTest`. |
| A vote is synced before it is given | `AtomicFileOutputStream.close` | **Wrong.** The bytes are synced, the rename is not. Recovery's poll hides most of that, but a replica could count as whole on a term that a power cut then took back, which the model forbids. A voter now syncs the directory, and so does a replica before it counts as whole. A candidate's own vote is synced with its first entry, before it commits anything. The price is a second sync within each election's time-out. |
| A failed sync stops the replica | `FinalizeLogSegment` | **Not always.** When a segment is closed, an error is only logged. If that sync fails and the next succeeds, the replica is short of data, as with any damaged disk. Syncing each entry would close this, and would leave a slow follower no way to catch up. We now sync the closed segment again: see [K16](bugs/K16-replication.md). |
| A truncation outlasts a power cut | `TruncateLog`, `SegmentedRaftLogInputStream` | It is not synced, but the segment's new name is, and the reader stops at the end that the name gives. Holds. |
| Only we purge the log | `StateMachineUpdater.takeSnapshot` | Holds. Ratis asks for a snapshot at each stop, gets -1, and purges nothing. We purge to the snapshot before the last synced one. |
| A sole member waits to be told | Its election code, through `checkMayLead` | It elects itself. So an old disk is now judged [before Ratis starts](safe-recovery.md#a-replica-that-seems-to-be-alone). |
| No append is retried, and no read uses a lease | `Engine.append`, `RaftServerConfigKeys` | Holds: we use no Ratis client, and leases are off. Our dialer repeats a call once after a stale connection, and each replication message is safe to repeat. |
| A newcomer takes no part in elections, and its vote file can be written beside it | `RaftServerImpl.requestVote`; `ReplacementTest` | Holds, so we [vote for it](replacing-a-replica.md). |
| A leader elected in mid-change names the new members alone | `StartupLogEntry`; `aRemovalThatNeverCommittedSparesNoAnswer` | It does, so a poll does not believe that entry yet. |
| Time-outs are read again for each election | `getRandomElectionTimeout`; `SlowDiskTest` | Holds, but for the first election, which we declare over. |
| A request's call id is only echoed | `appendEntriesAsync`; `CatchUpTest` | Holds. It carries how far every replica's log goes. |
| All that we append fits an entry's 64 MiB | Our own callers | **Wrong.** A restore appended the whole catalog, which may hold 128 MiB, and that cluster never started. It now starts from a snapshot. |

### Its fixes since 3.3.0

Its main branch was read at 4e7e63cf5, of 2026-12-31. 64 commits since the release touch the server or the common module. Those of the first table were read as diffs, and the rest were sorted by their subjects.

| Fix | What | Does it reach us? |
| --- | --- | --- |
| 2761 | An election takes the wrong lock | **Yes:** [Y4](bugs/Y4.md). Mended in `ElectionLock`. |
| 2834 | A hand-over that fails at once stays pending | **Yes.** The next successor was refused, which cost an election time-out. `Engine.handOver` now drops it: `SecondSuccessorTest`. |
| 2722 | A record that `preAppendTransaction` refuses keeps its room in the leader's queue | Only if a replica loses the lead and wins it again between our check and the append. One append is open at a time, so that is one entry at most, until that term ends. The queue has room for two of the largest. Left. |
| 2645 | A vote that cannot be written leaves the server running | The vote is then not given, and a repeat writes it again. `Elections.endStuckCandidacy` covers a candidate's own. |
| 2646 | A leader's step down to a later term is queued, and can be dropped | No. `Sender` asks for it itself. |
| 2906 | Entry 0 completes before its flush, and so do entries after a cut | No. `Intake` acknowledges only up to the flush index. |
| 2902 | Installing a snapshot drops queued writes | No. We install between two runs of Ratis. |
| 2647 | A failed asynchronous flush counts as done | No. That flush is off. |
| 2731 | The applying thread hangs if it fails during a close | No. `Applier` never throws. |
| 2843 | A leader's cache of its followers is never hit, and would be stale if it were | No. In 3.3.0 it is rebuilt whenever the leader is a member. |
| 2717, 2711 | The reader of a segment miscounts a record near the largest size | No. Our parts are 512 KiB, and the limit is 768 KiB. |
| 2701 | The size of a segment's cache is miscounted when an entry is loaded twice | No. The same entry has the same size. |
| 2661 | The first members are not stored | No. `GroupDir` stores them. |
| 2814 | A retried request's reply goes to the wrong cache entry | No. No append is retried. |
| 2399 | The commit index needs no lock | Speed only. |
| 2311 | A hand-over waits until the successor has applied the log | A feature. |
| 2849 | A reply to a hand-over lacks its call id | No. Our transport pairs calls and replies. |
| 2880 | The applied index is that of the last entry handed over | No. We ask our own state machine. |

| Fixes | Why not |
| --- | --- |
| 2644: a follower acknowledges in a term that is over. 2719: closing the log can deadlock. | We had found both: `VoteDuringAppendTest`, `Insides.detachCacheEviction`. |
| 2821, 2851, 2500, 2677, 2685 | `Sender` replaces Ratis's appender and its snapshot transfer. |
| 2846, 2845, 2885, 2854, 2872, 2831, 2795, 2377, 2714, 2509 | We use none of its reads, and no lease. |
| 2806, 2830 | We use no listeners, no ADD mode and no priorities. |
| 2887, 2805, 2781, 2700, 2659, 2625, 2816 | We use none of its clients, transports, streams or examples. |
| The rest | Refactoring, logging, metrics, new settings and new API. |

## RocksDB

We write without its log. Raft's log and snapshots are the only durable state, and each start throws the working files away.

| We assume | Checked in | Verdict |
| --- | --- | --- |
| A checkpoint flushes every column family | `checkpoint.cc` in the JNI, `GetLiveFilesStorageInfo` | Holds: the threshold is 0. The flush is not atomic, but our writer's lock is held throughout. |
| A checkpoint is durable before the log is purged | `Snapshots.publish`; `SyncTest` | We sync every new file ourselves. |
| A linked file is never changed | `DeleteScheduler` | Holds. It truncates only a file with one link. |
| Reads check their blocks and blobs | `options.h`, `BlobFileReader` | Holds by default. An iterator's error shows only in `status()`, which we call. |

## Netty, as the worker's HTTP client and the links

The client is ours, on Netty's codec, so there is no pool, redirect or retry to turn off.

| We assume | Checked in | Verdict |
| --- | --- | --- |
| Once a connection is closed, or its worker is dead, no more of a write is sent | `HttpCallsTest` | **Wrong.** The kernel goes on sending what it holds. In the test, a tool read a whole write after its worker had stopped. Across a partition, that could follow a person's `not_applied`. A write's socket now has `SO_LINGER` 0 until it is answered. |
| Closing a TLS connection is immediate | `SslHandler` | **Wrong.** It goes on flushing for up to 3 s. An unanswered write now closes underneath it. No test forces this. |
| "No connection" means that no byte left | `Exchange`, `Connection` | Holds: the stage changes before the first write. A client certificate that TLS 1.3 refuses late counts as unknown, which is the safe side. |
| A reply that is cut short is no reply | `HttpObjectDecoder.decodeLast`; `HttpCallsTest` | Holds with a length or chunks. With neither, HTTP cannot tell. [JSON that is cut off](reading-replies.md) is still refused; text and a bare number are not. |
| Host names are checked | `Origins`, `Network`; `TlsCallsTest` | Holds: both ask for it by name. The replication port checks the authority, and then the node's id in its greeting. |
| Stopping the threads closes their sockets | `NetworkTest` | **Wrong.** With no quiet period, a thread that is stopped in the middle of a task leaves them open. `Network` now closes its own first. |
| Buffers are bounded | `Exchange`, `OpenLink`, `Frames` | Holds: [a share of the heap](reading-replies.md#large-replies) for replies, 2 KiB before a handshake, 256 MiB of backlog a link. |

## Vert.x, as the API's server

| We assume | Checked in | Verdict |
| --- | --- | --- |
| A client that pipelines and never reads takes no memory | `Http1ServerConnection` | Holds: reading pauses at the second request, and an answer counts as done only once the channel takes it. |
| A stalled client is cut off | `BadClientsTest` | Vert.x does not do that; `ConnectionWatch` does. |
| HTTP/2 is bounded | `Server.options` | For each connection only: 100,000 streams. Our own accounts [bound the sum](bugs/KN38.md). |

## MCP

| We assume | Checked in | Verdict |
| --- | --- | --- |
| The SDK never sends a call again | `McpAsyncClient.callTool`, `LifecycleInitializer` | Holds. It starts a new session only for an exception that our transport never throws, and `Session` refuses a second call. |
| Error -32602 says that the tool did not run | Public servers' source | **Wrong.** The TypeScript SDK checks a tool's output after the tool has run, and uses this code if it misses its schema. Recent versions wrap it in `isError`; other servers send it bare. The write failed and freed its key, so the next workflow sent it again. It is now in doubt. |
| The SDK logs no argument or reply | `simplelogger.properties` | Its logger is off. |
