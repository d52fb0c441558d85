# HE6 and ST1: headers that never end filled a coordinator's heap

- **Found** by the testers of stress. `SmallHeapTest` died of it in 4 of 60 runs, and so did a real node, with no token.
- **Causes.** A connection that had waited 2 s got no `MeteredDecoder`, since `HangUpCheck` kept back the bytes by which `UpgradeGuard` makes Vert.x set one up. And a connection that was cut off gave its share back at once, while its event loop still held its headers.
- **Fix.** The guard stands right before Vert.x. An account counts until its pipeline is gone, and headers are counted while they are parsed. The largest holder is cut off at three quarters of the bound, which leaves room for others while it goes. A header counts as 128 bytes everywhere.
- **Not chosen.** A limit of 200 headers would have refused requests that work, and left the early release in place.
- **What failed.** The first form cut off whoever asked for room at the bound, and went on counting answers that it dropped. An innocent cancel then lost its connection in 7 of 41 runs of `SmallHeapTest`, though no node died. Now one answer always finds room.
  The second form still died in the real case, with 1 GiB: a refused request gave its share back while Vert.x held its headers. `MeteredDecoderTest` now counts those too, and the case held in its one run since.
- **Cost.** A client that does not read is cut off a quarter sooner.
- **Tests.** `WatchedTransportTest` and `MeteredDecoderTest` fail without the fix, one for each cause. `UnreadAnswersTest` fails on the first form.
