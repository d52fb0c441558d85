package dev.forkline.worker.call;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.HostPattern;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.transport.config.PoolConfig;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a pool's worker lets a stored tool do with a secret, whatever its coordinator accepts. */
class OwnersRulesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "secrets.A",
        "'Basic ' + base64.encode(bytes(args.user.trim() + ':' + secrets.A))",
        "args.site == 'eu' ? secrets.A : secrets.B",
        "{'keys': [secrets.A, secrets['B']]}"
      })
  void itMayBeCarried(String expression) {
    assertThat(objection("\"body\": \"${{ " + expression + " }}\"")).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "secrets.A.startsWith(args.q) ? 'a' : 'b'",
        "secrets.A < args.q",
        "size(secrets.A)",
        "int(secrets.A)",
        "args[secrets.A]",
        "{secrets.A: 1, args.q: 2}",
        "[secrets.A].exists(it, it == args.q)",
        "cel.bind(it, secrets.A, it.charAt(9))",
        "{'a': secrets.A}.a.upperAscii()",
        "base64.decode(secrets.A + args.q)"
      })
  void butNotLookedAt(String expression) {
    assertThat(objection("\"body\": \"${{ " + expression + " }}\"")).contains("give away a secret");
  }

  @Test
  void inAPathItStandsAlone() {
    assertThat(objection("\"path\": \"/bot${{ secrets.A }}\"")).isNull();
    assertThat(objection("\"path\": \"/${{ args.q + secrets.A }}\""))
        .contains("give away a secret");
  }

  private static @Nullable String objection(String field) {
    String tool =
        """
        {"kind": "tool", "name": "t", "effect": "read", "pool": "p", "url": "http://localhost", %s}"""
            .formatted(field);
    var pool =
        new PoolConfig(
            List.of(), null, List.of(requireNonNull(HostPattern.parse("localhost"))), Map.of());
    return new OwnersRules(pool).objection(Tool.of(Json.parse(tool)));
  }
}
