# An alert that met a rename was refused for good

- **Showed.** Two pipelines renamed their runbooks ten times a second while alerts came. Of 1,031 alerts, about 120 got 400, "There is no runbook". Alertmanager does not retry a 400, so each waited for its next repeat.
- **Cause.** The API node chose the route from its copy of the catalog, and the shard's leader looked for the runbook in its own, a revision later. Before routes were documents, a route and its runbook never changed in one step.
- **Fix.** The API node judges an alert by one state of the catalog. A leader that then disagrees has other definitions, and the answer is 503. `OwnedDefinitionsTest` renames between the two. The same run then had no 400 among 601 alerts.
