# U11. Two Kubernetes examples said what was not so

Found by a model, trying the product as a new user would.

- **How it showed.** A running Job was reported as failed, and a refused log read as empty.
- **Cause.** One tested only for success, and the other took any 400 for no log.
- **Fix.** `job` gives `failed`. `failed-pods` names the container, and only the 400s of a container with no log count as empty.
- **Test.** The examples' own tests.
- **Case.** `kubernetes-examples` holds. No real API server was used for the fix.
- **Cost.** None.
