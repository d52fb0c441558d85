# As storm-moment, with `share_for: fresh` on every read tool.
extends: storm-moment
share_fresh: true
