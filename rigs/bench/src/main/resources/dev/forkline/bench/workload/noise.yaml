# As chain, but all 50 answers are equally likely. No guess is worth making.
extends: chain
answers:
  default:
    answer: {odds: []}
