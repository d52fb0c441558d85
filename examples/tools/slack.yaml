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
# Slack fails with a 200. After internal_error or fatal_error the message may have been posted, so
# those, like any error that is not listed, are unknown.
outcome: >
  status != 200 ? null
  : body.ok ? 'applied'
  : body.error in ['ratelimited', 'rate_limited'] ? 'not_applied'
  : body.error in ['channel_not_found', 'not_in_channel', 'is_archived', 'msg_too_long', 'no_text',
                   'restricted_action', 'invalid_arguments', 'not_authed', 'invalid_auth',
                   'account_inactive', 'token_revoked', 'missing_scope', 'no_permission'] ? 'failed'
  : 'unknown'
output: {channel: "${{ body.channel }}", ts: "${{ body.ts }}"}
# No deduplicates: chat.postMessage takes no idempotency key.
not_applied: [429]
max_rate: 1
max_rate_per: channel
affects: []
