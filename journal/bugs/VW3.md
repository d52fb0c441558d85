# VW3: on a slow line, a burst of small reads put writes in doubt

Found by the tester of clients and connectors.

- **Showed.** At 512 kbit/s, 2,000 reads of 340 bytes put 12 other writes in doubt, with a healthy worker. With `on_doubt: continue`, their pages never left.
- **Cause.** [SI9](SI9.md)'s window held back only orders of over 4 KiB. Smaller ones filled the line's buffers, and writes and their inquiries waited behind them. [FW3](FW3.md) was the same in the other direction.
- **Fix.** Once a pool's line has its window's worth on the way, every order waits as a parcel, and writes pass reads. At first that was only of reads: see [XP3](XP3.md).
- **Test.** `SlowLineTest.norDoesABurstOfSmallReads`, seen failing.
- **Cost.** None since [XP2](XP2.md). Links inside the cluster are unchanged.
