# Switches that are off by default

Beside each such switch, the code says what it gains, why it is off, when to turn it on, and which entry of this journal
explains it. These switches have no entry of their own. Their defaults were chosen by reasoning, and no gain below was measured.

| Switch | On, it gains | Why it is off |
| --- | --- | --- |
| A tool's `never_guess` | One workflow's value is never sent on behalf of another, and no call is wasted on it. | Every read behind that value waits. A namespace already keeps guesses from other tenants. |
| A namespace's quota | A fixed cap on one tenant. | It refuses alerts while the cluster is idle. [Fair shares](timeshare.md) protect the neighbours with no setting. |
| A worker's `count` | Many workers for the memory of one JVM, which is [about 80 MiB](worker-size.md). | They die together, and share that JVM's heap. |
| A worker's `locks` | Proof that a worker in another container has exited, so that resolving its doubts needs no `--force`. | It needs a volume that only the operator can mount. Processes of one user on one host need none. |
| A worker's `link_local` | Calls to a tool at a link-local address. | Clouds serve a machine's credentials there, and anyone who can define a tool could read them. |
| `FORKLINE_PREDICTOR` | Guesses from knowledge that no reply holds. | It replaces [the built-in predictor](predictor.md), and one that blocks holds up a shard. |

Fields that change what a runbook means, such as `lock`, `undo`, `idempotency_key` and `on_error`, are not counted as switches.
Nor are the options of one command, such as `--prune` and `--force`, whose help says what they risk.
