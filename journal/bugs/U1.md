# U1. One resume stopped a shard for good

The same bug as [C2](C2.md).
