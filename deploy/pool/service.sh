#!/usr/bin/env bash
# Prints the hash that the Redis at this URL has for a service.
set -euo pipefail
name=$(jq -er .name)
exec redis-cli -e -u "$1" --json hgetall "service:$name"
