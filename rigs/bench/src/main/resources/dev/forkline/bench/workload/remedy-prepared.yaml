# As remedy-advised. Nine alerts in ten are pending for 30 s first, and a tenth of pending ones never fire.
extends: remedy-advised
prepares: {ahead: 30, fire: 0.9, share: 0.9, all: true}
