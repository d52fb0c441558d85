# A pool's worker for examples/pools/tools/certificates.yaml, on the machine of an nginx. It needs jq and openssl.
role: worker
connect: [https://forkline.example.com]
token_file: pool-token
commands:
  served-certificate: {effect: read, run: [./certificate.sh, served]}
  issue-certificate: {effect: write, run: [./certificate.sh, issue], failed: [5], env: {ISSUER: /usr/local/bin/get-certificate}}
  issued-certificate: {effect: read, run: [./certificate.sh, issued], failed: [5]}
  use-certificate: {effect: write, run: [./certificate.sh, use], failed: [5]}
