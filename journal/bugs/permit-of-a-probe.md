# A bug met while a probe left could leak its permit

- **Showed.** In seeds 21118 and 34060 at `b3ecb9ae`, a planted exception came between a probe's permit and its attempt. The tool's place was never given back. Early GETs had the same gap. It was in no release.
- **Cause.** The cluster's format was looked up there, to see whether workers know cache busters.
- **Fix.** A call looks it up when it is made, before it has any permit.
- **Test.** The simulator's rule that every permit is given back. Both seeds passed with the fix, which also shifts where exceptions are planted.
