# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: pagerduty
description: >
  Sends an Events API v2 event. Takes action (trigger, acknowledge or resolve), key, summary and
  source, and optionally severity and details. Gives {key}. Success means queued, not delivered.
effect: write
url: https://events.pagerduty.com
path: /v2/enqueue
body:
  routing_key: ${{ secrets.PAGERDUTY_ROUTING_KEY }}
  event_action: ${{ args.action }}
  # PagerDuty takes 255 characters. Two keys that were only cut could merge two alerts.
  dedup_key: &short "${{ size(args.key) > 255 ? args.key.substring(0, 40) + '/' + hash.sha256(args.key) : args.key }}"
  payload:
    summary: "${{ size(args.summary) > 1024 ? args.summary.substring(0, 1024) : args.summary }}"
    source: ${{ args.source }}
    severity: ${{ args.?severity.orValue('critical') }}
    custom_details:
      forkline_key: ${{ idempotency_key }}
      # PagerDuty refuses an event of over 512 KB. A character takes four bytes at most.
      details: >
        ${{ args.?details.optMap(details, cel.bind(text, json.encode(details),
          size(text) > 100000 && size(bytes(text)) > 400000 ? {'cut': text.substring(0, 100000)} : details)) }}
# Only PagerDuty's receipt counts. A gateway may answer 200 or 202 by itself.
outcome: "status >= 300 ? null : has(body.dedup_key) ? 'applied' : 'unknown'"
output: {key: "${{ body.dedup_key }}"}
# No deduplicates. dedup_key merges only into an alert that is still open, so a resend after someone
# has resolved it pages again. If you would rather risk that than a doubt, add  deduplicates: 1m
not_applied: [429]
# PagerDuty takes about 120 events in any minute for one key. This allows 90 and a burst of 30.
max_rate: 1.5
max_burst: 30
affects: []
# It finds a trigger that opened an incident. One that merged into an open alert, an acknowledge and a
# resolve leave no key behind, and an open incident alone may be another service's.
settle:
  tool: pagerduty-incidents
  args: {alert: *short, key: "${{ idempotency_key }}"}
  applied: size(found) > 0
  output: {key: *short}
  # Events are queued for some seconds. A page that never arrived is announced only after this time.
  for: 15s
---
kind: tool
name: pagerduty-incidents
description: Finds the incident of the dedup_key in alert that the write with the idempotency key in key has opened. Gives a list of its id.
effect: live-read
url: https://api.pagerduty.com
method: GET
path: /incidents
query: {incident_key: "${{ args.alert }}", "include[]": first_trigger_log_entries, sort_by: "created_at:desc", limit: 5}
headers:
  Authorization: Token token=${{ secrets.PAGERDUTY_API_KEY }}
  Accept: application/vnd.pagerduty+json;version=2
output: >
  body.incidents
    .filter(i, cel.bind(details, i.?first_trigger_log_entry.?channel.?details.orValue(null),
      type(details) == map && details.?forkline_key.orValue('') == args.key))
    .map(i, i.id)
# PagerDuty allows a key 960 requests a minute.
max_rate: 10
