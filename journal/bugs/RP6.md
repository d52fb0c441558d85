# RP6: a gateway's 404 or 200 passed for the service's answer

Found by a model that read public reports and the services' own documents.

- **Showed.** `job-failed` took a failed Job for deleted, and `restart-failed-pods` said "restarted" of a pod that it had not deleted. A proxy's plain 200 passed for a page.
- **Fix.** A 404 or 409 counts only if it is Kubernetes's `Status` for that object. Each example write demands its service's receipt, and is in doubt without it.
- **Test.** `examples/tests`, and `KubernetesTest` on a real API server.
