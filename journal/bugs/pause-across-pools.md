# The oracle held a Retry-After against another pool's server

- **Showed.** Seed 51870 failed "a Retry-After is kept". In pool `west`, `metrics` asked for 1.5 s at 11.463. At 12.566 it was redefined with no pool, and the cluster's own worker called it at 12.617.
- **Cause.** The oracle's `Exchange.isRequestOf` ignored `pool`, so it took `127.0.0.1` in two networks for one server.
- **Why the product is right.** The contract keeps limits "for each pool, since two customers may use one address". A tool that moves is [like one with a new host](../pools.md), and a new `url` ends a pause (docs/reference/tools.md).
- **Fix.** The oracle compares `pool` too. Calls within one pool, or within none, are judged as before, also after a move away and back.
- **Check.** `forkline sim --replay 51870`.
