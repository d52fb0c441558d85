package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Whoever defines a pool's tools learns nothing of its secrets from the steps' errors. */
@EnabledOnOs(OS.LINUX)
class PoolSecretsTest {

  private final Path directory;
  @AutoClose private final Site site;

  PoolSecretsTest(@TempDir Path directory) {
    this.directory = directory;
    site = new Site(directory);
  }

  @Test
  void aToolThatTestsASecretIsRefused() {
    String test = "headers: {A: \"${{ secrets.KEY.startsWith(args.q) ? args.q : 'x' }}\"}";

    assertThat(define(test).detail(400)).contains("give away a secret");
  }

  @Test
  void aLimitRefusesTheSameArgumentsBesideASecretOfAnyLength() throws IOException {
    site.start(site.configure(Rig.shared().port, "allow: [127.0.0.1]"));
    Files.writeString(directory.resolve("SHORT"), "s".repeat(10));
    Files.writeString(directory.resolve("LONG"), "s".repeat(16_000));
    String q = "q".repeat((1 << 20) - 20_000);

    define("headers: {A: '${{ secrets.LONG + args.q }}'}").expect(201);
    site.team.put("/runbooks/r", "steps: [{id: a, tool: t, args: {q: '${{ input.q }}'}}]");
    String besideLong = errorOf("long", q);
    assertThat(errorOf("middling", "q".repeat(40_000))).doesNotContain("limit");
    define("headers: {A: '${{ secrets.SHORT + args.q }}'}").expect(200);

    assertThat(errorOf("short", q)).isEqualTo(besideLong).contains("would pass the limit");
    assertThat(errorOf("fits", "q")).contains("HTTP 40");
  }

  private Client.Response define(String request) {
    String tool =
        "effect: read\nretry_for: 0s\npool: site\nurl: http://127.0.0.1:%d/v1/nothing\n%s"
            .formatted(Rig.shared().port, request);
    return site.team.send("PUT", "/tools/t", tool);
  }

  private String errorOf(String id, String q) {
    site.team.put("/workflows/" + id, "{'runbook': 'r', 'input': {'q': '" + q + "'}}").expect(201);
    return site.team.settled(id).at("/steps/0/error").asText();
  }
}
