# Second reading of the changes that came with format 5

It covers `a6b611f1` to `f412aeed`, by a model that wrote none of the changes. Nothing was built or run. No test file was deleted, and no old seed or model changed. Pure additions are left out.

| Test | Change | As strict? |
| --- | --- | --- |
| Checker: V29 | Ignores `undelivered_notices` and `resolved_later` | Rightly looser: promise 4 lets them change. |
| Fault rig: `AnswerRules`, `StepRules`, `Report`, `RollingUpgrade` | Late fields are judged, an outage counts from the turn, a pool must run commands, and the format must reach 5. | Stricter |
| Oracle: `PoolRules` | A released write may fail if its tool has had another pool. | Looser, with the product: 3. It does not check when the move came. |
| Oracle: `AtOnceRules` | Looks in the parent for an inherited item's attempts | Yes. The old rule was wrong. |
| Simulator: `Term`, `MetadataLog` | An order that was always expired is no guess. A receipt goes with its key. | Yes. `HeldReads` refuses such an order. |
| Planted patch of `Thinning` | Follows the code | Yes, the same bug |
| `MembershipTest` | Elections take 150 ms again, and the wires force the order. | Stricter |
| `FullDiskTest` | 150 ms again, with no cap on entries | Yes for its subject, room. Its commits and bounds are the same. |
| Replication's `History` | One leader for each term of each generation | Yes |
| `ClockJumpTest` | No cache of the time. Its sleeps of 3 s become none, and 2 s. | Stricter |
| `SmallServerTest` | Three tests move to their own classes, and one loses its mark. | Yes, with the same seeds |
| `CachedGuessesTest` | A GET is guessed only if `uncached`. The test of another path goes with its rule. | Stricter |
| `CrowdedServerTest`, `SavedLoadTest` | Marks go. CR5's test becomes `GuessesAtALimitTest`. | Yes, with more rows |
| `HeldPauseTest` | No read is early in format 3. | Yes |
| `FiringsTest`, `FiringRuleTest` | A deferral replaces a 503. ON6's test gives the new annotation. | Yes. Seeds and bounds are the same, and the old input is marked as KN43. |
| `StdioServersTest` | An older process lives on, and the doubt lacks `sender_stopped`. | Yes for that field. The kill is given up, as FW6 records. |
| `PoolSecretsTest` | The limit is 1 MiB, and the long secret has 16,000 characters. | Stricter. The limit is the product's new one. |
| `ToolCallerTest` | Only named proxies carry a write with no tunnel. An early POST follows no 303. | Stricter |
| `RotatedSecretTest` | KN36's marked test becomes `ReplacedTokenTest`, on real nodes. | Yes |
| `SmallValuesTest`, `EvaluationRoomTest` | 160 MiB, not 384. The room knows namespaces. | Stricter |
| `AuditTrailTest`, `PlacementTest`, `ErasedValuesTest`, `ExpressionsTest`, `ConflictTest`, `SideBySideTest` | Marks go, with the fix's format or entry point. | Yes |
| `MixedReleasesTest`, `ExpiryTest`, `GrowthFactsTest`, `OutputCheckTest`, `BareExpressionsTest` | More rows | Stricter |
| Other tests and fixtures | Signatures, set-up and the newest dialect | Yes |

Each new field of format 5 that was traced waits for that format. Two things reach a pool's link regardless: `WriteOpen.reason`, which a gateway strips, and the third dialect, which an older worker misreads (2).

Users meet four new names, each argued in its bug's page: the tool field `uncached`, the webhook's result `deferred`, the annotation `forkline_active_at`, and MCP's `forkline/idempotency-key`. A search of the added lines found no foreign word or path that is still there, and the changed documents keep no diary.

## Objections

1. **Checks.** At `f412aeed`, `rigs/planted/fail-on-an-early-error.patch` no longer applies, and `StoredFormatTest` has no fixture of format 5.
2. **A resend is lost for good.** A pool's write with a loop and an object in one expression is never resent, though its tool deduplicates and all its workers are new. It is a stated cost, with no known issue or mark.
3. **Weaker promises, as recorded costs.**
   - Under 1 GiB of heap, an expression can set its workflow aside, where its step was promised to fail.
   - A refused write fails before its `retry_for` is over if its tool has left its pool.
   - A 2xx of a vague type that cannot be decoded leaves a write unknown, where it completed.
   - A GET or HEAD gains no time unless it is `uncached`.
4. **Remainders that are only limits.** These have an argument that no fix exists: a late final refusal (KN35), masking that confirms a guess (SI7), a server that remembers a POST (KN4), a balancer that repeats a write (WI2), and a worker behind a proxy that cannot look up names (PC5). The first two have lost their known issues. These have no such argument, known issue or mark: an optional read that guesses fail under a short deadline (NR1), and servers of three slots or fewer (NR5).
5. **Seen or read, with no known issue or mark.** After a `wait`, a workflow [guesses again](testing-the-fixes.md) though a tool has changed pool. A large write on a slow line [may never leave or fail](leads-of-workers.md).
6. **Marks.** The known issue about gaps between steps has none. KN39's is a race on a fixed seed in virtual time, so it passes either way. SI1's runs only before Linux 6.15.
7. **Open bugs that fixes caused.** NR2 and NR6 are marked, but no fix of either was tried.

Since then, the planted patch applies again, NR2 is mended for reads, and the known issues name the remainders of NR1 and NR5 and both items of 5. Another reader found the oracle's change for [seed 22879](bugs/seed-22879.md) stricter, and that `writtenOff` beside it still has the same looseness.
