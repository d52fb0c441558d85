# RP3: a late resolve closed a relapse's page

Found by a model that read public reports and the services' own documents.

- **Showed.** `confirm-recovery`'s resolve backed off after a 429. The service failed again, the new trigger merged into the open alert, and the resolve closed it.
- **Fix.** Once the resolve has landed, the runbook reads again, and triggers unless all is well. A `wait` keeps that read behind the write, whose tool affects nothing. A resolve in doubt no longer stops this.
- **Not chosen.** A shorter `retry_for`, which only narrows the gap.
- **Test.** `examples/tests/confirm-recovery.test.yaml`. The other examples' writes that clear something have preconditions, or keys of their own.
