package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.KnownBug;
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
  @KnownBug("SI7")
  void anErrorIsTheSameWhetherATestOfASecretHoldsOrNot() throws IOException {
    Files.writeString(directory.resolve("KEY"), "a-secret");
    site.start(site.configure(Rig.shared().port, "allow: [127.0.0.1]"));
    define(
        """
        headers:
          A: "${{ secrets.KEY.startsWith(args.q) ? 'é' + args.q : 'x' }}"
          B: "${{ args.q + 'é' }}"
        """);

    assertThat(errorOf("right", "a")).isNotEmpty().isEqualTo(errorOf("wrong", "b"));
  }

  private void define(String request) {
    String tool = "effect: read\npool: site\nurl: http://127.0.0.1:" + Rig.shared().port + "\n";
    site.team.send("PUT", "/tools/t", tool + request).expect(201);
    site.team
        .put("/runbooks/r", "steps: [{id: a, tool: t, args: {q: '${{ input.q }}'}}]")
        .expect(201);
  }

  private String errorOf(String id, String q) {
    site.team.put("/workflows/" + id, "{'runbook': 'r', 'input': {'q': '" + q + "'}}").expect(201);
    return site.team.settled(id).at("/steps/0/error").asText();
  }
}
