# As storm, with the answers of incident-moment. This file was fixed before any tuning.
extends: storm
changes: 30
