# As triage, with TLS to every tool, and a secret in each call.
extends: triage
secured: true
