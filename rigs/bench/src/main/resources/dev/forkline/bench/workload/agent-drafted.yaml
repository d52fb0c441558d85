# As agent, with a draft model as the hint of each choice. It is right seven times in ten, and otherwise
# makes one of the model's other choices. This file was fixed before any tuning.
extends: estate
tools:
  draft: {effect: read, median: 0.5, sigma: 0.2, errs: 0.3}
runbooks:
  - name: agent
    input: service
    steps:
      - {id: think0, tool: model, args: {query: decide, round: 0, seen: "${{ [input.service] }}"}, hint: draft}
      - {id: look0, tool: check, args: {query: look, service: "${{ input.service }}", what: "${{ steps.think0.choice }}"}}
      - {id: think1, tool: model, args: {query: decide, round: 1, seen: "${{ [input.service, steps.think0.choice, steps.look0.value] }}"}, hint: draft}
      - {id: look1, tool: check, args: {query: look, service: "${{ input.service }}", what: "${{ steps.think1.choice }}"}}
      - {id: think2, tool: model, args: {query: decide, round: 2, seen: "${{ [input.service, steps.think0.choice, steps.look0.value, steps.think1.choice, steps.look1.value] }}"}, hint: draft}
      - {id: look2, tool: check, args: {query: look, service: "${{ input.service }}", what: "${{ steps.think2.choice }}"}}
      - {id: think3, tool: model, args: {query: decide, round: 3, seen: "${{ [input.service, steps.think0.choice, steps.look0.value, steps.think1.choice, steps.look1.value, steps.think2.choice, steps.look2.value] }}"}, hint: draft}
      - {id: look3, tool: check, args: {query: look, service: "${{ input.service }}", what: "${{ steps.think3.choice }}"}}
      - {id: think4, tool: model, args: {query: decide, round: 4, seen: "${{ [input.service, steps.think0.choice, steps.look0.value, steps.think1.choice, steps.look1.value, steps.think2.choice, steps.look2.value, steps.think3.choice, steps.look3.value] }}"}, hint: draft}
      - {id: tell, tool: chat, args: {text: "${{ steps.think4.thought }}"}}
