# WI3. Replies in tiny chunks ended the workers

Found by the testers of the connectors (wire) and of stress (heavy), where it is HE5.

- **Showed.** Twelve replies of 3.9 MB in chunks of one byte filled a heap of 512 MiB, and put the writes of other namespaces in doubt.
- **Cause.** Each chunk was kept as an array of its own, about 20 bytes for one, while the room counted one. MCP streams queued an object for each too.
- **Fix.** `ByteBlocks` copies chunks into blocks with at most 8 KiB to spare. After each 1,024 chunks a reply gives up its turn on the worker's thread, since so many would also delay heartbeats.
- **The same elsewhere.** Two leads proved true on a heap of 128 MiB. MCP results were inflated with no room and parsed all at once, at 20 times their size: they now take room first, and `ParsingTurn` lets one large one be parsed at a time. A text of control characters grew sixfold as JSON, and now has a bound.
- **Cost.** MCP results over 128 KiB are read one after another, as plain replies over 1 MiB already were.
- **Test.** `CostlyRepliesTest`.
