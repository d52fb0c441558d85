# As chain, on tools with little to spare. A minute into the measurement the usual answers stop
# being usual; two minutes later, other answers take their place.
extends: chain
capacity: {factor: 1.3, declared: true}
outage: {at: 60, lasts: 120, odds: [0.20, 0.12, 0.08], slowdown: 1.1}
