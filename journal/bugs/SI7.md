# SI7: whoever defined tools could read a pool's secrets from errors

- **Found by.** The tester of sites, a model.
- **Showed.** A header was `secrets.PASSWORD.startsWith(args.start) ? '\n' : 'x'`. The error named the first header that was refused, so 200 workflows spelt out the secret, and no host got a request.
- **Cause.** A worker evaluated any expression over a secret, and reported whether the request could be made. Withholding the cause hid nothing.
- **Fix.** `PoolSecrets` lets a pool's tool only join, encode or choose a secret. The worker enforces that, and `apply` and `validate` refuse the same. Joining still gave away the length, by an argument that just fits a limit. So `BlindRequests` first makes each request with stand-ins of a fixed size. A refusal that only the real secret causes has one text.
- **Its size.** The first stand-ins grew with each KiB of the secret, which a limit then told. Now all secrets of up to 16 KiB have one stand-in, and all larger ones another. To leave room for it, such a request's address and headers may have 1 MiB.
- **Its digest.** A coordinator gave the key of a write's digest, and so could test guesses against it. A pool's worker now keys it by its pool's token, of which coordinators keep only a hash.
- **Masking cannot be blind.** Let an allowed host return the secret's text. In one history it echoes the credential, and in the other a right guess that an earlier call has stored there. The worker sees the same request and reply in both. It must mask the first, or the secret is shown outright, so it masks the second. That tells no more than sending the guess to that host as the credential.
- **Nor can a request that cannot be made.** A secret with a line break, or of over 16 KiB, fits in no header, and whatever the error said, the host would get no request. That one fact is the same for all arguments.
- **Test.** `PoolSecretsTest` and `OwnersRulesTest`.
- **Cost.** Such a request is built twice. A stored tool that looks at a secret stops working, and so does one with over 16 KiB of a secret in a header or address. A resend with a secret in its bytes is in doubt if it passes between an older worker and a newer one.
