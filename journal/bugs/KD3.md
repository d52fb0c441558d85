# KD3. A line that moves bytes counts as silent

- **Showed.** On real processes at 20 kbit/s, with a sweep of reads waiting, a pool's worker dialled again every 3 to 5 s. A write and a read got nowhere in the three minutes for which they were watched.
  At 32 kbit/s one reply of 30 kB cost a link, and at 80 it did not.
- **Cause.** Each end heard only whole WebSocket frames, of up to 16 KiB, and gives a link up after 2.5 s.
- **Fix.** Each end also hears the bytes that complete no frame, before TLS. Pings still count for nothing, since a balancer may send them. A balancer that itself holds whole frames or TLS records keeps the old limit.
- **Test.** `WebSocketStreamTest`.
