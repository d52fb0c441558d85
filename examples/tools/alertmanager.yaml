# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: silence
description: Silences the alerts that have all of labels, between from and until. Also takes comment.
effect: write
url: http://alertmanager.example:9093
path: /api/v2/silences
body:
  matchers: "${{ args.labels.map(name, {'name': name, 'value': args.labels[name], 'isRegex': false}) }}"
  startsAt: ${{ args.from }}
  endsAt: ${{ args.until }}
  createdBy: forkline ${{ idempotency_key }}
  comment: ${{ args.comment }}
# Only Alertmanager's receipt counts. A gateway may answer 200 by itself.
outcome: "status >= 300 ? null : has(body.silenceID) ? 'applied' : 'unknown'"
output: {id: "${{ body.silenceID }}"}
# No deduplicates: each POST makes a new silence, even with the same body.
affects: []
settle:
  tool: find-silence
  args: {labels: "${{ args.labels }}", key: "${{ idempotency_key }}"}
  applied: size(found) > 0
  output: found[0]
  # Long enough for a silence to reach the other Alertmanagers behind one address.
  for: 30s
---
kind: tool
name: find-silence
description: Finds the silence that was made with labels and the idempotency key in key, even if it has expired. Gives [{id}].
effect: live-read
url: http://alertmanager.example:9093
method: GET
path: /api/v2/silences
query:
  filter: ${{ args.labels.map(name, name + '=' + json.encode(args.labels[name])) }}
output: "body.filter(s, s.createdBy == 'forkline ' + args.key).map(s, {'id': s.id})"
