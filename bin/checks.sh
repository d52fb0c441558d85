# Sourced by the scripts that run checks side by side. It moves to the root of the checkout.
# A check's output goes to a file in $CHECKS, and the outermost script reports on all of them as it exits.
# shellcheck shell=bash disable=SC2034
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.." || exit
root=$PWD
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
source bin/evidence.sh
source bin/queue.sh

# folder NAME: the path of a module, or of another folder near the root.
folder() { find "$root" -mindepth 1 -maxdepth 2 -type d -name "$1" -not -path "$root/target/*" -not -path "$root/docs/*" | head -1; }

# check NAME COMMAND...: runs the command, and prints how it ended and how long it took. `set -e` is off inside.
check() {
  local name=$1 log=$CHECKS/${1//[^[:alnum:]#._-]/_}.log began=$SECONDS status=0 verdict=ok ticks use=
  shift
  echo "$name" >"$log.open"
  [[ -z ${OWN_CORES:-} ]] || ticks=$(busy_ticks)
  (export CHECK_LOG=$log && "$@") </dev/null >"$log" 2>&1 || status=$?
  ((status == 0)) || verdict=FAILED
  if [[ -n ${OWN_CORES:-} ]]; then
    printf -v use '%2d cores %3d%% busy  ' "$cores" $((($(busy_ticks) - ticks) / cores / (SECONDS - began + 1)))
  fi
  printf '%-6s %4d s  %s%s\n' $verdict $((SECONDS - began)) "$use" "$name"
  mv "$log.open" "$log.$verdict"
  return $((status != 0))
}

# Moves a check into a folder that goes when the check ends.
enter_scratch() {
  scratch=$(mktemp -d) && cd "$scratch" || exit
  trap 'rm -rf "$scratch"' EXIT
}

# The lines of a log that say what failed: tests, rules of a fault run, seeds, and compilers' errors.
causes() {
  awk '
    / :: FAILED$/ { message = 4 }
    /^\t\tat / { message = 0 }
    # A rule may break a thousand times, and must not push the others out.
    /^\t?[A-Z][A-Z_]+: / { if (!seen[$1]++ && $1 !~ /^(INFO|WARNING):/) { print; found = 1 }; next }
    message-- > 0 || /seed [0-9]+: / || /^\[(ERROR|WARNING)\] .*\.java/ { print; found = 1 }
    END { exit !found }' "$1" || tail -3 "$1"
}

report() {
  local status=$? mark failures=()
  shopt -s nullglob
  for mark in "$CHECKS"/*.FAILED "$CHECKS"/*.open; do
    failures+=("$mark")
    printf '\n======== %s\n' "$(<"$mark")"
    sed -E '/ :: (STARTED|SUCCESSFUL)$/d' "${mark%.*}" | tail -200 | cut -c1-1000
  done
  for mark in ${failures[@]+"${failures[@]}"}; do
    printf '\nFAILED %s\n' "$(<"$mark")"
    causes "${mark%.*}" | cut -c1-300
  done
  printf '\nThat took %d s. The logs are in %s.\n' $SECONDS "${CHECKS#"$root"/}"
  # A check that runs tests counts as those tests, and any other as one.
  awk -v status=$status '
    function count(mark,  file, line, word, tests, bad) {
      file = mark; sub(/\.[a-zA-Z]+$/, "", file)
      while (file ~ /\/test_[^\/]*$/ && (getline line <file) > 0)
        if (line ~ /^\[ +[0-9]+ (tests|containers) [a-z]+ +\]$/) {
          split(line, word); tests = 1
          if (word[4] == "failed") bad += word[2]
          if (word[3] == "tests" && word[4] == "successful") passed += word[2]
          if (word[3] == "tests" && word[4] ~ /skipped|aborted/) skipped += word[2]
        }
      close(file)
      if (mark !~ /\.ok$/) failed += bad ? bad : 1
      else if (!tests) others++
    }
    BEGIN {
      for (i = 1; i < ARGC; i++) count(ARGV[i])
      if (status && !failed) failed = 1
      printf "Of those that passed, %d are tests and %d are other checks.\n", passed, others
      printf "%d passed, %d failed, %d skipped\n", passed + others, failed, skipped
      exit failed > 0
    }' "$CHECKS"/*.ok ${failures[@]+"${failures[@]}"} || exit 1
}

if [[ -z ${CHECKS:-} ]]; then
  export CHECKS=$root/target/checks/$$
  rm -rf "$CHECKS"
  mkdir -p "$CHECKS"
  trap report EXIT
fi
