package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The example {@code deploy/pool/blocker.sh}, on a PostgreSQL of its own. */
@Tag("long")
class BlockerScriptTest {
  private static final int NOT_INSTALLED = 77;

  /** One session takes a row and then runs its argument, and four wait for that row. */
  private static final String PILE_UP =
      """
      bin=$(ls -d /usr/lib/postgresql/*/bin | tail -1)
      [ -x "$bin/initdb" ] && command -v jq || exit 77
      set -e
      blocker=$PWD/../deploy/pool/blocker.sh
      export PGHOST=$(mktemp -d /tmp/blocker.XXXXXX) PGUSER=test PGDATABASE=postgres
      cd "$PGHOST"
      if ((UID == 0)); then chown nobody .; as='setpriv --reuid=nobody'; fi
      trap '$as "$bin/pg_ctl" -D data stop -m immediate; rm -rf "$PGHOST"' EXIT
      $as "$bin/initdb" -N -A trust -U test data >/dev/null
      $as "$bin/pg_ctl" -D data -l log -t 300 -o "-h '' -k $PGHOST -c max_prepared_transactions=1" start
      await() {
        until [ "$(psql -XAtc "select count(*) from pg_stat_activity where $2")" = "$1" ]; do
          ((SECONDS < 300))
          sleep 0.1
        done
      }
      psql -Xc 'create table t as select 1 as n'
      PGAPPNAME=holder psql -Xc "begin; update t set n = 2; $1" -c 'select pg_sleep(600)' &>/dev/null &
      await 1 "wait_event = 'PgSleep'"
      for i in 1 2 3 4; do PGAPPNAME=victim psql -Xc 'update t set n = 3' &>/dev/null & done
      await 4 "wait_event_type = 'Lock'"
      echo '{"database": "postgres"}' | "$blocker"
      """;

  @Test
  void itNamesTheHolderOfALockAndNotItsFirstVictim() throws Exception {
    assertThat(blockerAfter("")).contains("\"service\" : \"holder\", \"blocked\" : 4");
  }

  @Test
  void itNamesAPreparedTransaction() throws Exception {
    assertThat(blockerAfter("prepare transaction 'order-1'"))
        .contains("\"blocked\" : 4, \"prepared\" : [\"order-1\"]");
  }

  private static String blockerAfter(String statement) throws Exception {
    Process run =
        new ProcessBuilder("bash", "-c", PILE_UP, "bash", statement)
            .redirectErrorStream(true)
            .start();
    String output = new String(run.getInputStream().readAllBytes(), UTF_8);
    assumeTrue(run.waitFor() != NOT_INSTALLED, "It needs PostgreSQL and jq.");
    return output;
  }
}
