# E5. A removed coordinator accepted a revoked token

Found by the tester who extended the promises checker. It is [M10](M10.md).
