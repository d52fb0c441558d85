# VW1: an early job whose submit got a 303 was left running

Found by the tester of clients and connectors. It came from our fix of [NW2](NW2.md).

- **Showed.** `POST /jobs` answered `303 /jobs/ID`. Ten workflows made twenty jobs, and twelve ran at once under a limit of two.
- **Cause.** An early submit followed no 303, lest it fill a cache. The job had begun, and nothing polled or cancelled it.
- **Fix.** It follows a 303 that leads to the address of a poll, fetch or cancel (`JobAddresses`). That names one job, so no later submit gets its cached reply.
- **Test.** `CallerTest.unlessItLeadsToItsOwnJob`, seen failing.
- **Cost.** None.

**Open.** A 303 to any other address still leaves its job, and `noEarlySubmitStartsAJobThatIsThenLeft` is marked. To follow it is NW2, which pages on a stale reply. To keep its place until `timeout` would hold up the step's own job. Neither was built.
