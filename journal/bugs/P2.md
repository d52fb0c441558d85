# P2

Found by the promises checker. It is the same bug as [K3](K3.md).
