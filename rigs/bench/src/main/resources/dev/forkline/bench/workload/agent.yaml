# A model picks each of four looks. Its prompt holds the earlier choices and results, and its usual
# choice has odds of 55%. This file was fixed before any tuning.
extends: estate
runbooks:
  - name: agent
    input: service
    steps:
      - {id: think0, tool: model, args: {query: decide, round: 0, seen: "${{ [input.service] }}"}}
      - {id: look0, tool: check, args: {query: look, service: "${{ input.service }}", what: "${{ steps.think0.choice }}"}}
      - {id: think1, tool: model, args: {query: decide, round: 1, seen: "${{ [input.service, steps.think0.choice, steps.look0.value] }}"}}
      - {id: look1, tool: check, args: {query: look, service: "${{ input.service }}", what: "${{ steps.think1.choice }}"}}
      - {id: think2, tool: model, args: {query: decide, round: 2, seen: "${{ [input.service, steps.think0.choice, steps.look0.value, steps.think1.choice, steps.look1.value] }}"}}
      - {id: look2, tool: check, args: {query: look, service: "${{ input.service }}", what: "${{ steps.think2.choice }}"}}
      - {id: think3, tool: model, args: {query: decide, round: 3, seen: "${{ [input.service, steps.think0.choice, steps.look0.value, steps.think1.choice, steps.look1.value, steps.think2.choice, steps.look2.value] }}"}}
      - {id: look3, tool: check, args: {query: look, service: "${{ input.service }}", what: "${{ steps.think3.choice }}"}}
      - {id: think4, tool: model, args: {query: decide, round: 4, seen: "${{ [input.service, steps.think0.choice, steps.look0.value, steps.think1.choice, steps.look1.value, steps.think2.choice, steps.look2.value, steps.think3.choice, steps.look3.value] }}"}}
      - {id: tell, tool: chat, args: {text: "${{ steps.think4.thought }}"}}
