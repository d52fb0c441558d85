# As storm-moment, with each burst spread over many services, so that fewer of its reads are alike.
# This file was fixed before any tuning.
extends: storm-moment
bursts: {services: 60}
