# P6

Found by the promises checker. It is the same bug as [K9](K9.md).
