# F80. An output that was given to `resolve` had its keys sorted

Found by a tester of [H12](H12.md)'s fix, a model.

- **Showed.** A write was resolved with its tool's real reply. The next write passed that on with its top-level keys in another order.
- **Cause.** The API read every large value of a body as it reads inputs, whose names are sorted. An output's keys are data.
- **Fix.** Only `input` is read that way. An output keeps its order, for one workflow and in bulk. Until the cluster has format 3 it is sorted throughout, as older releases expect; no test covers that.
- **Test.** `ResolvedKeyOrderTest`, both of whose tests failed before.
- **Case.** It holds, 1 run of 1.
- **Also.** `forkline test` sorted them too, until [F92](F92.md).
