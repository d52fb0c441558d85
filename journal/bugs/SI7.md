# SI7: whoever defined tools could read a pool's secrets from errors

- **Found by.** The tester of sites, a model.
- **Showed.** A header was `secrets.PASSWORD.startsWith(args.start) ? '\n' : 'x'`. The error named the first header that was refused, so 200 workflows spelt out the secret, and no host got a request.
- **Cause.** A worker evaluated any expression over a secret, and reported whether the request could be made. Withholding the cause hid nothing.
- **Fix.** `PoolSecrets` lets a pool's tool only join, encode or choose a secret. The worker enforces that, and `apply` and `validate` refuse the same. Joining still gave away the length, by an argument that just fits a limit. So `BlindRequests` first makes each request with stand-ins of a fixed size. A refusal that only the real secret causes has one text.
- **What is left.** That text tells whether a secret suits its place, such as a path, and a limit tells its size in whole KiB. A reply is masked where it holds the whole secret, which confirms a right guess of all of it. So does a write's digest, to a coordinator.
- **Test.** `PoolSecretsTest` and `OwnersRulesTest`.
- **Cost.** Such a request is built twice. A stored tool that looks at a secret stops working, and a secret takes at least 3 KiB of each limit on a request's size.
