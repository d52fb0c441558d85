# Divides classes of tests into the entries of bin/test's queue. Each entry gets a JVM.
# Reads slow-tests.txt, and then lines of "FILE LONG [METHOD]". Prints "SECONDS NAME MODULE JUNIT_OPTION...".
# With -v thrifty=1, which is for few cores, a module's default tests all share one.
BEGIN { BATCH = thrifty ? 1000 : 25; UNLISTED_LONG_SECONDS = 60 }

NR == FNR {
  if ($1 !~ /^[0-9]+$/) next
  seconds[$2] = $1
  if (split($2, part, "#") == 2) methods[part[1]] = methods[part[1]] " " part[2]
  next
}

{
  split($1, part, "/src/test/java/")
  module = part[1]
  class = part[2]; sub(/\.java$/, "", class); gsub("/", ".", class)
  name = class; sub(/^dev\.forkline\./, "", name)
  simple = class; sub(/.*\./, "", simple)
  where = module ($2 ? "" : " --exclude-tag=long")
  select = " --select-class=" class

  someLong = allLong = 0
  while ((getline line <$1) > 0) {
    if (line ~ /@Tag\("long"\)/) someLong = 1
    if (line ~ /^@Tag\("long"\)/) allLong = 1
  }
  close($1)

  if (allLong && !$2) next
  if ($3) {
    print 0, name "#" $3, where select, "--include-methodname=.*#" $3
  } else if ((simple in seconds || simple in methods) && ($2 || !thrifty) || (someLong && $2)) {
    others = ""
    for (i = split(methods[simple], method, " "); i > 0; i--) {
      print seconds[simple "#" method[i]], name "#" method[i], where select, "--include-methodname=.*#" method[i]
      others = others " --exclude-methodname=.*#" method[i]
    }
    print (simple in seconds ? seconds[simple] : UNLISTED_LONG_SECONDS), name, where select others
  } else {
    # Quick classes share a JVM, whose start would cost more than they do.
    batch = where SUBSEP int((quick[where]++) / BATCH)
    if (!size[batch]++) { first[batch] = name; options[batch] = where }
    options[batch] = options[batch] select
    cost[batch] += simple in seconds ? seconds[simple] : 2
  }
}

END {
  for (batch in size) print cost[batch], first[batch] (size[batch] > 1 ? "+" size[batch] - 1 : ""), options[batch]
}
