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
  createdBy: forkline
  comment: ${{ args.comment }}
# Only Alertmanager's receipt counts. A gateway may answer 200 by itself.
outcome: "status >= 300 ? null : has(body.silenceID) ? 'applied' : 'unknown'"
output: {id: "${{ body.silenceID }}"}
# No deduplicates: each POST makes a new silence, even with the same body.
affects: []
