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
# Slack fails with a 200. After internal_error or fatal_error the message may have been posted, so
# those, like any error that is not listed, are unknown.
outcome: >
  status != 200 ? null
  : body.ok ? 'applied'
  : body.error in ['ratelimited', 'rate_limited', 'request_timeout'] ? 'not_applied'
  : body.error.startsWith('restricted_action') || body.error in [
      'channel_not_found', 'not_in_channel', 'is_archived', 'msg_too_long', 'no_text',
      'too_many_attachments', 'as_user_not_supported', 'ekm_access_denied', 'org_login_required',
      'not_authed', 'invalid_auth', 'account_inactive', 'token_revoked', 'token_expired',
      'missing_scope', 'no_permission', 'access_denied', 'not_allowed_token_type',
      'team_access_not_granted', 'invalid_arguments', 'invalid_arg_name', 'invalid_charset',
      'invalid_form_data', 'invalid_post_type', 'missing_post_type'] ? 'failed'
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
