# As incident, but a read's answer follows its arguments, its service's writes and the moment, and
# never who asks. So its reads can be shared. This file was fixed before any tuning.
extends: incident
changes: 30
