# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: slack-webhook
description: Posts plain text to an incoming webhook's channel. Takes text.
effect: write
url: https://hooks.slack.com
# The secret is the end of the webhook's address, such as T000/B000/XXXX.
path: /services/${{ secrets.SLACK_WEBHOOK }}
body:
  # Escaped, so that a log line cannot say <!channel> or disguise a link.
  text: ${{ args.text.replace('&', '&amp;').replace('<', '&lt;').replace('>', '&gt;') }}
  mrkdwn: false
  unfurl_links: false
  unfurl_media: false
replies: text
outcome: "status >= 300 ? null : body == 'ok' ? 'applied' : 'unknown'"
max_rate: 1
affects: []
