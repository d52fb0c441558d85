#!/usr/bin/env bash
# Makes lab-NAME.csv again: docs/data/sweep.sh NAME, with JOBS runs at a time.
set -euo pipefail
cd "$(dirname "$0")"

declare -A short=(
  [chain]="chain --set measure=60"
  [rejoin]="rejoin --set warmup=40 --set measure=60"
  [incident]="incident --set measure=60"
)

# Prints the name of the column that varies, and then for each run its value and its options.
runs() {
  case $1 in
    goals)
      echo seed
      for w in chain incident rejoin; do for seed in 101 102 103; do
        echo "$seed $w --seed $seed --coordinators 3"
      done; done
      ;;
    budget)
      echo budget
      for w in chain incident rejoin; do for budget in 0.25 0.5 1 1.5 2.5 5; do
        echo "$budget ${short[$w]} --seed 100 --budget $budget"
      done; done
      ;;
    accuracy)
      echo top_odds
      for w in chain rejoin; do for odds in 0.2 0.35 0.5 0.65 0.8 0.95; do
        echo "$odds ${short[$w]} --seed 100 --share 0.05 --set top_odds=$odds"
      done; done
      ;;
    runs-seen) printf '%s\n' seed "100 learning --seed 100 --set learning.trials=140 --every 45" ;;
    outage)
      echo capacity
      for factor in 1.3 3; do
        echo "$factor outage --seed 100 --every 10 --set capacity.factor=$factor"
      done
      ;;
    *) echo "Name one of: goals, budget, accuracy, runs-seen, outage." >&2 && exit 2 ;;
  esac
}

list=$(runs "${1:-}")
# shellcheck disable=SC2016 # The inner shell expands these.
rows=$(tail -n +2 <<<"$list" |
  xargs -L1 -P "${JOBS:-4}" bash -c 'set -o pipefail; ../../bin/forkline lab "$@" | sed "s/^/$0,/"')
{
  grep -m1 ,workload, <<<"$rows" | sed "s/^[^,]*/${list%%$'\n'*}/"
  grep -v ,workload, <<<"$rows" | sort -t, -k2,2 -k1,1g -k3,3g
} >"lab-$1.csv"
