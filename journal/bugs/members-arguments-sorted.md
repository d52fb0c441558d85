# The arguments of a `together`'s members were sorted

Found by reading, and by a tester of the clients as CL4. A tool may read meaning into the order of keys, and every other step keeps it.

- **Cause.** `KeyOrder` knew only the path of a lone step's `args`.
- **Fix.** It has the members' path too.
- **Test.** `KeyOrderTest.inTheArgumentsOfAGroupsMember`, which failed before.
- **Cost.** A stored runbook stays sorted until it is applied again, which then makes a new version.
