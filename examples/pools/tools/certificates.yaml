# The certificates of an nginx, through a pool's worker on its machine. deploy/nginx has the commands.
kind: tool
name: served-certificate
description: The serial of the certificate that args.site is served with, and whether clients trust it.
effect: live-read
pool: site
command: served-certificate
---
kind: tool
name: issue-certificate
description: Gets a new certificate for args.site, and gives its serial.
effect: write
pool: site
command: issue-certificate
timeout: 2m
settle:
  tool: issued-certificate
  args: {site: "${{ args.site }}", key: "${{ idempotency_key }}"}
  applied: found != null
---
kind: tool
name: issued-certificate
description: The serial that the write with the idempotency key args.key got for args.site, or null.
effect: live-read
pool: site
command: issued-certificate
---
kind: tool
name: use-certificate
description: Has nginx serve args.site with the certificate args.serial, and gives the previous one's.
effect: write
pool: site
command: use-certificate
deduplicates: 24h
