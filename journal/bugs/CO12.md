# CO12 and KN26: smaller untruths of the console

The tester of the console found CO12. The last row is of KN26, which our own notes had. The tests are in `SideBySideTest`, and run in Chromium.

| Showed | Cause | Fix |
| --- | --- | --- |
| A workflow that had been resumed still said "resume it". | Nothing in its state names its resume. | The page looks for the id that a resume gets, and links to it. An id of over 160 characters is hashed, so there it only says that one resume is possible. |
| A namespace's admin was offered to release root's hold, and then refused. | Controls did not say whose they were. | They have `by_cluster`, and the button is off. |
| With large text on a phone, the page scrolled sideways. | The links of the top bar did not wrap. | They do. |
| With two failed members, only the first was named. | | All are. |
| The last of many doubts had no arguments, and no reason. | An answer has room for only so many. | The box says so. It has no test. |
| "Attempt 0 failed", for a workflow that is set aside | `retrying` also tells why nothing is tried. | The console and `forkline get` say that it cannot go on, and why. `aWorkflowThatIsSetAsideHasNoFailedAttempt`, in `TruthTest` and `RareAnswersTest`, fails with any of the three texts put back. |

A list's row still names only a workflow's first doubt, which is true but not all. The cost is one more request each time that a failed workflow's page looks again.
