# Alerts and the API

## Many at once

`POST /bulk/cancel` and `POST /bulk/resolve` need the role approve. With a filter, they change nothing and answer a preview. Send the preview's `workflows` back to act on exactly those. Each item of the answer then has its new `status`, or an `error`. With `unavailable` too, that item's change may have been made, as after a try that got no answer and is sent `; again`.
`POST /v1/bulk/cancel` and `POST /v1/bulk/resolve` do the same across namespaces, for a token of the cluster, and each item names its `namespace`.
The filter `restored` keeps only the doubts of a restore.

| Case | What happens |
| --- | --- |
| A workflow in doubt is already being cancelled | A cancel's preview leaves it out. |
| A cancel drops an ended workflow's notices, which a restore had kept back | Its item in the answer has `restored`, and no `step`. |
| A write has more sharers than fit the list | A resolve's preview has `more`. The word reaches the others too, but `send_rest` does not. |
| A workflow, ended or not, has several doubts, or one in an `at_once` | A resolve's preview leaves it out, and a list's item for it is refused. |
| After a restore, the old cluster may have undone its writes | A resolve's preview has it under `left_out`, and a list's item for it is refused, unless the request has `not_undone`. The doubt of an undo is always left out. |
| A workflow shares another's write | It is resolved only if that sender is in the list too. Otherwise the preview has it under `left_out`. `send_rest` covers each sharer in the list, once its sender has accepted the word. |
| `applied`, with an output that a single resolve would refuse | That item is refused, unless the request has `force`. |

```sh
curl -H "$AUTH" $API/bulk/resolve -d '{"runbook": "triage", "step": "wake"}' > preview.json
jq '{workflows, outcome: "applied"}' preview.json | curl -H "$AUTH" $API/bulk/resolve -d @-
```

## Holds and guessing

Each applies at one of four levels: `/v1/cluster`, the namespace, `/runbooks/{name}` or `/tools/{name}`. Changing them needs the role admin.

What a token of the cluster has set, only such a token can change. A namespace's admin gets 403 for replacing or deleting it, for deleting its
runbook or tool, and for a looser guessing setting under it. Under such a hold it also cannot define or change a read tool that the hold would cover, since a read is never held.
It can still define a write under another name, so to stop a tenant, hold its namespace. A quota of 0 and a limit on hosts stop its reads too.
A control from release 0.1 counts as the cluster's unless the namespace's token that set it still exists.

| Request | Does |
| --- | --- |
| `PUT LEVEL/hold` with `reason` | From the answer on, no coordinator hands these writes to a worker. Reads go on. A write that a worker already has is not called back. |
| `DELETE LEVEL/hold` | Releases them, unless another level holds them too. |
| Either, with `?if_held_at=` | Gets 409 unless that is the `at` of the level's hold, or `none` while it has none. |
| `PUT LEVEL/guessing` with `enabled`, `budget` or `unlimited` | Switches guessing off, caps wasted calls for each confirmed call, or switches the guard off. Where several levels have a setting, the strictest applies. |
| `DELETE LEVEL/guessing` | Removes that level's setting. |
| `GET /controls`, `GET /v1/cluster/controls` | Lists both, with who set them. |
| `PUT /v1/cluster/servers/{host:port}` with `max_concurrency` | Declares one limit for a server, over all namespaces. Only an admin of the cluster may. `DELETE` removes it, and `GET /v1/cluster/servers` lists them. |
| `GET /statistics` | For each runbook and tool: calls, time saved over serial mode, the part of it that guessing saved, accuracy, waste, limits, and why guessing is throttled now. Each coordinator counts from its own start. |

## Alertmanager

Point a webhook at `POST /alertmanager` on each coordinator, as in `deploy/prometheus/alertmanager.yml`. Then say which alerts start which runbook. The first route whose labels all match is used.

```sh
curl -H "$AUTH" -X PUT $API/alert-routes -d '{"routes": [
  {"match": {"alertname": "HighErrorRate"}, "runbook": "triage", "input": {"service": "labels.job"}},
  {"match": {"severity": "page"}, "runbook": "triage", "priority": "high"}]}'
```

`input` maps the runbook's inputs to parts of the alert: `labels.NAME`, `annotations.NAME`, `labels`, `annotations`, `startsAt`, `fingerprint` or `generatorURL`. Without it, each input that the runbook declares is filled from the part, label or annotation of its name. A runbook that declares none gets the last five whole.
Text that spells an input's number or boolean exactly, such as `5`, `1e+06` or `true`, is converted. A default applies only where the alert lacks the label or annotation.
A route that names an unknown input, leaves out a required one or could never fill one gets 400, and a change of its runbook that would make it so gets 409. The answer's `warnings` name each routed runbook that has no `on_failure` or `on_end`, since nobody waits for an alert's workflow.
A route may also set the workflow's `mode` and `priority`, and `prepare` it while its alert is pending. Its `labels` map the workflow's labels to texts of the alert, as in `{"alert": "labels.alertname"}`, and `on_resolved` names the signal that gets the resolved alert.

| Delivery | Result |
| --- | --- |
| A new firing | One workflow, with the id `RUNBOOK.FINGERPRINT.STARTS_AT`, the last in epoch milliseconds. If that is taken, `.2` and so on is added. |
| A start time at or before the last at which the alert is known to have fired | Nothing, whatever its annotations. The answer names that firing's workflow. |
| The same, after a resolved notice | 503 for a minute, and for as long as its `forkline_seen_at` is not past the notice's `endsAt`. Then it is a new firing. Alertmanager gives up a late copy, and goes on sending a relapse. |
| A new firing that may come from a pair's lagging server | It is stored, and `deferred`. |
| An earlier start time, while the present firing is owed its workflow | 503, until that firing has not been delivered for a minute |
| The same firing, once its route names another runbook | One workflow of that runbook if the firing's last workflow has failed, and so has any resume of it; otherwise nothing. |
| A resolved alert | Nothing, unless its route has `on_resolved` |
| An alert that no route matches | Nothing |
| An alert that is malformed, or does not fit the runbook's inputs | 400, once the group's other alerts have started theirs |
| Overload | 503, because Alertmanager would not retry a 429 |

A firing's id is fixed before its workflow starts. If the route changes between the two, only one of the two runbooks runs, and its id names the earlier one.

A delivery may hold any number of alerts, each of up to 15 MiB and 50,000 labels and annotations. The answer lists the first 10,000. Leave the webhook's `max_alerts` unset: alerts that it cuts start nothing, and only the log and the answer's `warnings` say so. An alert is remembered for 30 days after its last delivery.

## When one server of a pair lags

Alertmanager passes on whichever server spoke last. Two kinds of new firing may therefore be the last one again. Each is stored, and gets its workflow though nothing more is delivered, unless a notice shows otherwise first.

| The new firing | Its workflow starts within | Unless |
| --- | --- | --- |
| Starts up to two minutes after an open one, and follows an older firing's resolved notice | 75 s. Repeats may get 503 meanwhile. | A notice shows that the open firing lasted past that start. |
| Has an old start time, and was seen only once, under a minute past the last end | 66 s of its first delivery, or at once when it has been delivered for a minute | It resolves within 63 s of that sighting. |

An alert of over 32 KiB is never deferred, nor is any until the cluster has format 5.

## When the monitoring restarts

A firing that Alertmanager delivers for a minute gets a workflow, if a resolved notice or a start time after its last known firing parts it from the one before. A slow sender's clock adds to that minute. A firing can get a second workflow if the monitoring restarts or falls silent.

Prometheus gives every open alert a new start time when it restarts, and the two servers of a pair each have their own. A delivery does not say how old it is, so only these annotations show that a new start time lies within a known firing. Give them to each alerting rule, with its name in place of `NAME`. No runbook sees them.

```yaml
annotations:
  forkline_seen_at: '{{ with query "time()" }}{{ . | first | value | printf "%.3f" }}{{ end }}'
  forkline_active_at: '{{ $q := "alertname=`NAME`" }}{{ range $k, $v := $labels }}{{ if ne $k "__name__" }}{{ $q = printf "%s,%s=%q" $q $k $v }}{{ end }}{{ end }}{{ with printf "max(ALERTS_FOR_STATE{%s})" $q | query }}{{ . | first | value | printf "%.0f" }}{{ end }}'
```

Start Prometheus with `--rules.alert.for-grace-period=0s`, as in `deploy/prometheus/prometheus.env`. It then restores its firing alerts within three evaluations of a restart. With `forkline_active_at`, a restored alert that was silenced counts as unbroken, so set `--rules.alert.for-outage-tolerance` to the longest outage of Prometheus for which you want that.

| What happens | Another workflow |
| --- | --- |
| Alertmanager restarts, or Prometheus restarts and restores its alerts before they expire | No |
| One server of a pair sees an outage begin later than the other, with intervals of up to a minute | Only without `forkline_seen_at`, or if the first has seen it end before the second sees it begin |
| Prometheus restarts, and Alertmanager at least a minute after Prometheus is back and has restored the alert | Only without `forkline_seen_at`; if the alert is silenced meanwhile, also without `forkline_active_at` |
| The two servers of a pair each notify an Alertmanager of their own, and the later start time arrives before the earlier is seen to outlast it | Yes. Let both servers send to every Alertmanager, which merges the two. |
| Prometheus and Alertmanager are down at once, or Prometheus is down, paused or cut off until its alerts expire (four minutes by default) | Yes |
| A delivery arrives over a minute after its firing's resolved notice | Only without `forkline_seen_at` |

Wherever it is yes, the deliveries are exactly those of an alert that resolved and fired again, and a repeated page is better than a lost one. So upgrade Prometheus first and Alertmanager a minute later, and give pages a key that the pager merges, as the PagerDuty example does.
