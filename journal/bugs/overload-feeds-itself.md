# An overload fed itself

- **Showed.** Workers dialled in storms and writes went in doubt; overloaded or cold coordinators passed shards to each other; swamped workers were sent more. No answer was wrong.
- **Causes and fixes.** [Storms of links](../link-storms.md), [shards that were passed on](../passing-shards-on.md) and [refusing later](../leeway.md).
- **Tests.** `LinkPlanTest`, `NetworkTest`, `LeaderCallTest`, `LeaseLapseTest`, `LastingDelayTest`, `HealthVerdictTest`, `DiagnosisTest`, `LateBeatsTest` and `AdmissionControllerTest`.
