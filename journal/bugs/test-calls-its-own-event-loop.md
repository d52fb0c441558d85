# `GroupDoubtsTest` hung for two minutes in 2 of 7 loops

Found by looping the API's tests on busy cores.

- **Showed.** In `aLongPollOutlastsAChangeOfDoubtsThatLeavesTheStatus`, a resolve timed out.
- **Cause.** The test resolved over HTTP from a hook that runs on an event loop of the API, and waited there. If that connection belonged to the same loop, nothing could answer it. The other tests' hooks that call the API run on virtual threads.
- **Fix.** It gives its word to the coordinator directly. It passed 100 of 100 runs, and still fails without the fix that it guards.
