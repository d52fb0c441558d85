# As outage, and meanwhile a tool has a fifth fewer slots than it declares, and answers 429 past the
# rest. Confirmed calls alone nearly fit. This file was fixed before any tuning.
extends: outage
capacity: {factor: 1.5}
outage: {loses: {check: 0.2}}
