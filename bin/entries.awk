# Divides classes of tests into the entries of bin/test's queue. Each entry gets a JVM.
# Reads slow-tests.txt, and then lines of "FILE LONG [METHOD]". Prints the queue's lines, "SECONDS CORES COMMAND...".
# With -v thrifty=1, which is for few cores, a module's default tests all share one.
BEGIN { BATCH = thrifty ? 1000 : 25; UNLISTED_LONG_SECONDS = 60; UNLISTED_QUICK_SECONDS = 3 }

# The cores that a class needs to itself, unless slow-tests.txt says otherwise.
function usualCores(module, class, isLong) {
  if (module ~ /faults$/ && isLong) return 6 # Seven young JVMs under load, and a bound on every wait.
  if (class ~ /\.e2e\.(contract|fuzz)\./) return 6 # For 24 stories at once.
  if (module ~ /^(client|core|runbook|store|testkit|transport|worker)$/) return 2 # They start no cluster.
  return isLong || module ~ /^(e2e|replication)$/ ? 4 : 2
}

function entry(time, width, name, options) { print time, width, "bin/test --entry", name, options }

NR == FNR {
  if ($1 !~ /^[0-9]+$/) next
  seconds[$2] = $1
  cores[$2] = $3
  if (split($2, part, "#") == 2) methods[part[1]] = methods[part[1]] " " part[2]
  next
}

{
  split($1, part, "/src/test/java/")
  module = part[1]
  class = part[2]; sub(/\.java$/, "", class); gsub("/", ".", class)
  name = class; sub(/^dev\.forkline\./, "", name)
  simple = class; sub(/.*\./, "", simple)
  if (name in seconds) simple = name # Two modules may have a class of one name.
  where = module ($2 ? "" : " --exclude-tag=long")
  select = " --select-class=" class

  someLong = allLong = 0
  while ((getline line <$1) > 0) {
    if (line ~ /@Tag\("long"\)/) someLong = 1
    if (line ~ /^@Tag\("long"\)/) allLong = 1
  }
  close($1)

  if (allLong && !$2) next
  width = cores[simple] ? cores[simple] : usualCores(module, class, someLong && $2)
  if ($3) {
    entry(0, width, name "#" $3, where select " --include-methodname=.*#" $3)
  } else if ((simple in seconds || simple in methods) && ($2 || !thrifty) || (someLong || module ~ /^e2e$|sim$/) && $2) {
    # The two modules' classes are seldom quick, and the console's get their tag from an annotation.
    others = ""
    for (i = split(methods[simple], method, " "); i > 0; i--) {
      listed = simple "#" method[i]
      entry(seconds[listed], cores[listed] ? cores[listed] : width, name "#" method[i], where select " --include-methodname=.*#" method[i])
      others = others " --exclude-methodname=.*#" method[i]
    }
    entry(simple in seconds ? seconds[simple] : UNLISTED_LONG_SECONDS, width, name, where select others)
  } else {
    # Quick classes share a JVM, whose start would cost more than they do.
    batch = where SUBSEP int((quick[where]++) / BATCH)
    if (!size[batch]++) { first[batch] = name; options[batch] = where }
    options[batch] = options[batch] select
    cost[batch] += simple in seconds ? seconds[simple] : UNLISTED_QUICK_SECONDS
    if (width > widest[batch]) widest[batch] = width
  }
}

END {
  for (batch in size) entry(cost[batch], widest[batch], first[batch] (size[batch] > 1 ? "+" size[batch] - 1 : ""), options[batch])
}
