# O5. An empty coordinator joined a leftover disk's cluster

Found by following the manual. It is [S4](S4.md).
