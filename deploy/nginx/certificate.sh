#!/usr/bin/env bash
# Keeps each site's certificates as $CERTS/SITE/SERIAL.pem, with their keys. Point nginx's
# ssl_certificate and ssl_certificate_key at the link $CERTS/SITE/current.
# $ISSUER is your own program: given a site, it prints a new certificate, its chain and its key.
set -euo pipefail
umask 077
args=$(cat)
site=$(jq -er '.site | select(test("\\A[a-z0-9][a-z0-9.-]*\\z"))' <<<"$args") || exit 5
cd "${CERTS:-/etc/nginx/certificates}/$site" || exit 5

serial_of() { openssl x509 -noout -serial | cut -d= -f2; }

case $1 in
served)
  greeting=$(openssl s_client -connect "${ADDRESS:-127.0.0.1:443}" -servername "$site" -verify_hostname "$site" </dev/null 2>&1)
  serial=$(serial_of <<<"$greeting")
  jq -Rs --arg serial "$serial" '{$serial, trusted: contains("Verification: OK")}' <<<"$greeting"
  ;;
issue)
  pem=$("$ISSUER" "$site")
  serial=$(serial_of <<<"$pem")
  echo "$pem" >"$serial.pem"
  jq -n --arg serial "$serial" '{$serial}' | tee "$FORKLINE_IDEMPOTENCY_KEY.done"
  ;;
issued)
  receipt=$(jq -er '.key | select(test("\\A[^/]+\\z"))' <<<"$args").done || exit 5
  if [[ -s $receipt ]]; then cat "./$receipt"; else echo null; fi
  ;;
use)
  serial=$(jq -er '.serial | select(test("\\A[0-9A-F]+\\z"))' <<<"$args") || exit 5
  [[ -f $serial.pem ]] || { echo "there is no such certificate" >&2; exit 5; }
  # A resend must give the first attempt's answer, or its undo would put back the new certificate.
  exec 9>lock && flock 9
  receipt=$FORKLINE_IDEMPOTENCY_KEY
  if [[ ! -e $receipt.done ]]; then
    [[ -s $receipt ]] || jq -n --arg previous "$(basename "$(readlink current)" .pem)" '{$previous}' >"$receipt"
    ln -sfn "$serial.pem" next && mv -T next current
    kill -HUP "$(cat "${NGINX_PID:-/run/nginx.pid}")"
    mv "$receipt" "$receipt.done"
  fi
  cat "$receipt.done"
  ;;
esac
