# A test's tool could not listen on its port

- **Showed.** Once in CI, `ContractTest`'s story of a call that is retried until it connects failed with "Address already in use".
- **Cause.** The kernel picked the port, and the story let go of it just before its server started. Any outgoing connection may be given such a port. Who took it was not seen.
- **Fix.** It takes its port from `FreePorts`, below the kernel's range. Its times and assertions are the same.
