# PC5: through a proxy, one hung coordinator took a site down

- **Found by.** The tester of pools and connectors, a model.
- **Showed.** The pool had no worker 57 s later, though two coordinators were well.
- **Cause.** The worker always asked its proxy for the name, and a hung coordinator's kernel accepts connections.
- **Fix.** After a failure it also asks for each address that it can look up, and still checks the name in TLS. The dialler of links inside the cluster took only a name's first address too, and now gives each its turn.
- **Cost.** None. A worker that cannot look the name up has no way to steer its proxy, and needs an entry in `connect` for each coordinator.
- **Why that has no fix.** `CONNECT` takes a name or an address, and such a worker knows only the name. Coordinators could tell it more only over the link that it lacks, and do not know their addresses as the proxy sees them.
- **Test.** `PoolDiallingTest.andAsksItsProxyForEachAddressInTurn`.
