# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: model
description: >
  Asks a model behind a chat completions API. Takes task, which must ask for JSON, and seen, which
  is any value. Gives the object that the model has written.
effect: read
url: http://model.example:8000
path: /v1/chat/completions
headers:
  Authorization: Bearer ${{ secrets.MODEL_KEY }}
body:
  model: your-model
  temperature: 0
  response_format: {type: json_object}
  messages:
    - {role: system, content: "${{ args.task }}"}
    - {role: user, content: "${{ json.encode(args.seen) }}"}
output: json.decode(body.choices[0].message.content)
# A prompt seldom repeats, so a call on a guessed one would be paid for and thrown away.
never_guess: {args: [seen]}
timeout: 2m
retry_for: 5m
