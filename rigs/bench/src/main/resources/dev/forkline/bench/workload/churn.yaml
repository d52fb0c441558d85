# As chain, but each usual answer changes every five seconds.
extends: chain
drift: 5
answers:
  default:
    answer: {drifts: true}
