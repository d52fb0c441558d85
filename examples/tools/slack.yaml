# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: slack
description: Posts plain text to a channel. Takes channel and text. Gives {channel, ts}.
effect: write
url: https://slack.com
path: /api/chat.postMessage
headers:
  Authorization: Bearer ${{ secrets.SLACK_TOKEN }}
  Content-Type: application/json; charset=utf-8
body:
  channel: ${{ args.channel }}
  # Escaped, so that a log line cannot say <!channel> or disguise a link.
  text: ${{ args.text.replace('&', '&amp;').replace('<', '&lt;').replace('>', '&gt;') }}
  mrkdwn: false
  unfurl_links: false
  unfurl_media: false
  metadata: {event_type: forkline_write, event_payload: {key: "${{ idempotency_key }}"}}
# Slack fails with a 200. These are the refusals that it documents. After any other error, such as
# internal_error or fatal_error, the message may have been posted.
outcome: >
  status >= 300 ? null
  : body.ok ? 'applied'
  : body.error in ['ratelimited', 'rate_limited', 'request_timeout', 'team_added_to_org'] ? 'not_applied'
  : body.error.matches('^(invalid|missing|not|no|too_many|token|draft|restricted_action|slack_connect)(_|$)')
    || body.error.matches('_(not_found|not_allowed|not_granted|not_supported|denied|disabled|restricted|required|exceeded|too_long|too_large|deprecated)$')
    || body.error in ['accesslimited', 'account_inactive', 'cannot_reply_to_message', 'deprecated_endpoint', 'is_archived',
      'is_bot', 'markdown_text_conflict', 'metadata_must_be_sent_from_app', 'unknown_method'] ? 'failed'
  : 'unknown'
output: {channel: "${{ body.channel }}", ts: "${{ body.ts }}"}
# No deduplicates: chat.postMessage takes no idempotency key.
not_applied: [429]
max_rate: 1
max_rate_per: channel
affects: []
settle:
  tool: slack-history
  args: {channel: "${{ args.channel }}", key: "${{ idempotency_key }}"}
  applied: size(found) > 0
  output: {channel: "${{ args.channel }}", ts: "${{ found[0] }}"}
  for: 10s
---
kind: tool
name: slack-history
description: >
  Finds the message with the idempotency key in key, among a channel's last 100. Gives a list of its ts.
  Slack takes only an id here as channel, such as C0123456789, and no name.
effect: live-read
url: https://slack.com
method: GET
path: /api/conversations.history
query: {channel: "${{ args.channel }}", include_all_metadata: true, limit: 100}
headers:
  Authorization: Bearer ${{ secrets.SLACK_TOKEN }}
outcome: "status == 200 && !body.ok ? 'failed' : null"
output: body.messages.filter(m, m.?metadata.?event_payload.?key.orValue('') == args.key).map(m, m.ts)
# Slack allows an app of your own about 50 a minute.
max_rate: 0.8
max_burst: 5
