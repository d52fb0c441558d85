# As storm-fresh. Every alert is pending for 30 s first, and a tenth of pending ones never fire.
extends: storm-fresh
prepares: {ahead: 30, fire: 0.9, all: true}
