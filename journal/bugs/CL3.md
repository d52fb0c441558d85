# CL3: a pool's worker dialled only the first address of a name

- **Found by.** The tester of clients and connectors, a model.
- **Showed.** With one name for three coordinators, a stop of the first left the pool without a worker for good.
- **Cause.** Netty's `connect` takes the first address. So did the look-up of a proxy.
- **Fix.** Each dial takes an address that has not had its turn.
- **Test.** `PoolDiallingTest`.
- **Cost.** None.
