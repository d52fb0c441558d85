# X7. A neighbour's garbage got a quiet namespace refused

Found by a stress test.

- **Showed.** With heaps of 384 MiB, about one submission in 20 got 429.
- **Cause.** The gauge read the old generation's present use, with every dead array in it.
- **Fix.** It reads what the last collection left. All are refused only once that stays above 85% for 3 s, or passes 95%.
- **Test.** `HeapTrendTest`. It uses the new class, so only the original case showed the bug. The original case holds.
- **Cost.** A heap that really fills is closed to small namespaces up to 3 s later.
