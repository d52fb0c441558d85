package dev.forkline.worker;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.worker.secret.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real worker between a stand-in leader and a scripted tool. */
@Timeout(120)
abstract class Rig {
  @TempDir Path directory;
  StandInLeader leader;
  ScriptedTool server;
  Worker worker;

  @BeforeEach
  void start() throws IOException {
    leader = new StandInLeader("c0");
    server = new ScriptedTool();
    worker = leader.startWorker(new Secrets(directory, Map.of()));
  }

  @AfterEach
  void stop() throws IOException {
    worker.close();
    leader.close();
    server.close();
  }

  Json tool(String effect, String... fields) {
    return StandInLeader.tool(effect, server.url(), fields);
  }

  void putSecret(String name, String value) throws IOException {
    Files.writeString(Files.createDirectories(directory.resolve("default")).resolve(name), value);
  }

  static Outcome success(String output) {
    return Outcome.Succeeded.with(Json.parse(output), false);
  }

  static void until(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }
}
