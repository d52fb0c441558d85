# yaml-language-server: $schema=../../schema/forkline.schema.json
kind: tool
name: model
description: >
  Asks a model behind a chat completions API. Takes task, which must ask for JSON, and seen, which
  is any value. Gives the object that the model has written.
# Calls on wrong guesses are billed too. This allows one for every two that are needed:
#   forkline guessing on tool model --budget 0.5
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
timeout: 2m
retry_for: 5m
---
kind: tool
name: draft-model
description: The same of a small, quick model, as the hint of a step that asks the large one.
# Every draft counts as a wasted call. This allows two for each call of the large model:
#   forkline guessing on tool draft-model --budget 2
effect: read
url: http://model.example:8000
path: /v1/chat/completions
headers:
  Authorization: Bearer ${{ secrets.MODEL_KEY }}
body:
  model: your-small-model
  temperature: 0
  response_format: {type: json_object}
  messages:
    - {role: system, content: "${{ args.task }}"}
    - {role: user, content: "${{ json.encode(args.seen) }}"}
output: json.decode(body.choices[0].message.content)
timeout: 15s
