# KN7. A coordinator on 0.2 repeats a write whose key is from 0.1

Shown by the tester of restores. **No change to this release can prevent it.**

- **How it shows.** With one coordinator upgraded and two on 467f7b0b, 8 of 12 keys paged again within their window.
- **Cause.** 0.2 spells some computed keys unlike 0.1, and finds them free.
- **Why there is no fix here.** With all nodes left on 467f7b0b, 12 of 12 paged again. So to refuse the node-by-node upgrade would prevent no repeat, and would delay the upgrade that ends them.
- **After the upgrade.** None of 12 paged again, also across a growth from 3 shards to 9.
