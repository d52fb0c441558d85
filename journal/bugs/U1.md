# U1. One resume stopped a shard for good

Found by trying the product as a new user would. The same bug as [C2](C2.md).
