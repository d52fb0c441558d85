# HE2. Stale counts make a server look twice as large (open)

Found by the tester of stress.

- **Shows.** Bursts of four follow each other at a server with four slots. Later three guesses and a read fill it, and a write is sent, gets 503 and is in doubt.
- **Cause.** A call's load adds the other nodes' count, which can hold calls that have ended. The highest such load is kept for ever, also on the disk.
- **Tried.** `ServerGate` counted the others only as far as a view from over 105 ms after the send bore them out. Each node saved only what it had proved itself, in a view with `nodes` at 0, and believed no other saved load. The ledger kept each node's latest word.
- **Why that is not in.** It passed both tests below, but `GatewayTest.aPathThatQueuesDoesNotTakeTheGuessesOfOneThatDoesNot` then let in 61% of its guesses, and asks for 80%. Taking the best of all views during a call failed it too, with or without the cap of the load at its send. The same number also caps the window, so the next try should keep a proved load for the wait of writes alone.
- **Tests.** `CrowdedServerTest.burstsThatFollowEachOtherOnTwoNodesDoNotAddUp` and `SavedLoadTest` are marked.
