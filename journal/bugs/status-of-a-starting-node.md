# A starting coordinator answered `GET /v1/cluster` with 500

Found by CI's upgrade from `76b0e516`, on busy cores.

- **Cause.** The advice on growth divided the shards by the coordinators that had answered, and none had yet.
- **Fix.** There is no advice then.
- **Test.** `GrowthAdviceTest.thereIsNoneWhileNoCoordinatorHasAnswered`.
- **Beside it,** that run had two submissions of 7.8 and 9.0 s. They began while the old release handed shards to a cold node, 2 to 3 s before it was paused, and other clusters shared the cores. That fits [KN12](KN12.md), and is not mended.
