# SI9: one large value closed a slow link again and again

- **Found by.** The tester of sites, a model.
- **Showed.** At 512 kbit/s a reply of 1 MB never arrived: its read ran 13 times in a minute. A large argument did the same in the other direction.
- **Cause.** Heartbeats waited behind all that kernels and balancers had taken, and only a heartbeat counted as life.
- **Fix.** `LineWindow` keeps a pool's link to about 0.4 s of large values on their way, so small messages pass them. Its receipts are WebSocket pings, which the last release answers, so no format changed. Each end also takes any part of a message for life, and the gateway echoes it, which helps workers that have not been upgraded.
- **Passed over.** Counting pieces as life, alone, keeps the link. But a write must hear its worker within 2.5 s, so none would leave during a transfer.
- **Wrong guesses.** At first every byte counted as life, even the link's empty frames, and `HostilePoolTest` found a silent worker kept for ever. A window that shrank by each late byte used two thirds of a line with a round trip of 600 ms.
- **Test.** `SlowLineTest` and `LineWindowTest`.
- **Cost.** After a quiet time, a large value starts at 16 KiB for each round trip and doubles, much as TCP does.
