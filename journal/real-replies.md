# Guessing on real Prometheus replies

Every Prometheus sample carries a timestamp and a float, so no two replies are alike. The simulated tools could have hidden that,
and the question was whether any gain survives it.

`PrometheusGain` runs `upstream-outage` (up to five chained queries and a silence) on Prometheus 2.42 and Alertmanager 0.25. A proxy
delays each call by a log-normal time with a median of 500 ms. The metrics are made up, with fresh noise at each scrape. There are three
coordinators and one alert a second in each mode: 60 to warm up, then 100 measured. Each row is one run, on 32 cores at a load over 100.

| Noise | `max_concurrency` | First guesses right | Serial | Parallel | Speculative | Gain | Queries |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.25 | 10 | 83-93% | 2,958 ms | 3,043 ms | 1,785 ms | 1.66 | 1.10x |
| 0.02 | 10 | 95-99% | 3,063 ms | 3,078 ms | 1,806 ms | 1.70 | 1.00x |
| 0.25 | 100 | 84-95% | 3,042 ms | 3,014 ms | 1,575 ms | 1.93 | 1.16x |

Times are mean waits. The timestamps and floats cost nothing that we could see, since only the labels and the one comparison that later
steps use are guessed.

The first row fell well short of what right guesses allow, and wrong guesses were the obvious suspect. The second row rules that out:
almost without noise, the wait is the same. The third shows that the tool's limit matters, although under a third of it is in use on average.

From reading the gate, not from a measurement: a limit of 10 leaves 8 places for guesses, and they are leased out among three
coordinators. One workflow wants five at once, on one node, and a refused guess is not tried again until a reply arrives. A lone alert
showed the same, when its first two dependent queries were not guessed.

Since e9bc3fb such a guess fetches places and asks again ([throttle](throttle.md)). This run has not been repeated.

The example keeps its limit of 10, because people's dashboards need the other half of Prometheus's 20 slots.
