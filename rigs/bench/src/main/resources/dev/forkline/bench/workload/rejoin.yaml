# As chain, but a step's likely answers are the same for every argument, so wrong paths come back.
extends: chain
answers:
  default:
    answer: {by: null}
