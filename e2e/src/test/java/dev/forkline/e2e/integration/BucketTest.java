package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Request;
import dev.forkline.coordinator.bucket.BucketAddress;
import dev.forkline.coordinator.bucket.S3Bucket;
import dev.forkline.testkit.FreePorts;
import dev.forkline.testkit.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real cluster backs itself up to SeaweedFS, loses every node, and is restored from there. */
@Tag("long")
class BucketTest {
  private static final String PLACE = "s3://" + S3Server.BUCKET + "/prod/eu";
  private static final int OUTPUT_BYTES = 150_000;
  private static final int FIRST_RUNS = 100;

  @TempDir Path directory;
  @AutoClose private Machine machine;
  private S3Server server;
  private S3Bucket bucket;
  private BucketLine line;
  private Stub tool;
  private Site site;
  private final Map<String, JsonNode> outputs = new LinkedHashMap<>();

  @BeforeEach
  void start() throws Exception {
    machine = new Machine(directory);
    server = machine.own(new S3Server(directory.resolve("s3")));
    bucket = new S3Bucket(BucketAddress.parse(PLACE), server.endpoint());
    line = machine.own(new BucketLine(server.endpoint()));
    machine.variables.put("AWS_ENDPOINT_URL", server.endpoint());
    tool = machine.own(new Stub(_ -> new Stub.Answer(200, noise())));
    site = new Site(machine);
    machine.write(
        "definitions/all.yaml",
        """
      {kind: tool, name: look, effect: read, url: "%1$s/look"}
      ---
      {kind: tool, name: page, effect: write, url: "%1$s/page"}
      ---
      {kind: runbook, name: look, steps: [{id: look, tool: look}]}
      ---
      {kind: runbook, name: ask, steps: [{id: ok, approval: {message: "Page?"}}, {id: page, tool: page}]}
      """
            .formatted(tool.url()));
    site.apply("default");
  }

  @Test
  void aClusterComesBackFromItsBucket() throws Exception {
    run(FIRST_RUNS);
    site.forkline(
            "backups", "--to", PLACE, "--every", "10s", "--keep", 2, "--endpoint", line.endpoint())
        .exits(0);
    long whole = nextBackup(site).path("bytes").asLong();
    assertThat(whole).isGreaterThan((long) FIRST_RUNS * OUTPUT_BYTES);

    long sent = line.sentBytes.get();
    loseTheLeaderWhileTheBucketStalls();
    assertThat(line.sentBytes.get() - sent)
        .as("sent for a tenth more, though a third of the shards have new leaders")
        .isLessThan(whole / 3);

    assertStatus(site.run("open", "ask", "{}"), "waiting");
    nextBackup(site);
    assertThat(site.forkline("status").out()).contains("Backups go to " + PLACE);
    machine.until("only two are kept", () -> indexes().size() == 2);
    line.stallAfter(0);
    site.forkline("approve", "open").exits(0);
    assertStatus(site.ended("open"), "completed");
    site.forkline("down").exits(0);
    line.close();

    restore();
    restoreTheOlderOnTwoMachines(indexes().getFirst());
    restorePastAChangedChunk();
  }

  private void loseTheLeaderWhileTheBucketStalls() throws Exception {
    line.stallAfter(OUTPUT_BYTES);
    run(FIRST_RUNS / 20);
    machine.until("an upload stalls", line::isStalled);
    run(FIRST_RUNS / 20);
    site.kill(site.cluster.send(Request.to("cluster")).at("/metadata/leader").asText());
    line.resume();
    nextBackup(site);
  }

  private void restore() throws Exception {
    Set<String> objects = bucket.list("");
    var elsewhere = machine.own(new Machine(Files.createDirectory(directory.resolve("new"))));
    elsewhere.variables.putAll(machine.variables);
    var restored = new Site(elsewhere, "--restore", PLACE);

    for (var output : outputs.entrySet()) {
      assertThat(restored.ended(output.getKey()).at("/steps/0/output"))
          .isEqualTo(output.getValue());
    }
    assertThat(restored.forkline("status").out()).contains("Backups are off");
    assertThat(backups(restored).has("to")).isFalse();
    restored.forkline("token", "keep").exits(0);
    restored.forkline("release", "cluster").exits(0);
    restored.forkline("approve", "open").exits(0);
    machine.until(
        "the write asks a person",
        () -> restored.workflows.await("open").path("status").asText().equals("in_doubt"));
    assertThat(tool.callsOf("open")).hasSize(1);

    restored.forkline("backups", "--to", PLACE, "--endpoint", server.endpoint()).exits(0);
    machine.until("it is refused", () -> backups(restored).has("warning"));
    assertThat(restored.forkline("status").out()).contains("belongs to another cluster");
    assertThat(Stub.get(restored.apis.getFirst() + "/metrics", bearer(restored)))
        .contains("forkline_backup_failing 1");
    assertThat(bucket.list("")).isEqualTo(objects);

    restored.forkline("backups", "--to", PLACE + "2").exits(0);
    nextBackup(restored);
    assertThat(restored.forkline("backups", "--off").out()).contains("Backups are off.");
  }

  /** The second founder takes the first one's backup, though that is not the newest. */
  private void restoreTheOlderOnTwoMachines(Instant upTo) throws Exception {
    for (int i = 0; i < 2; i++) {
      machine.write(
          "c%d.yaml".formatted(i),
          "{id: c%d, role: coordinator, data: d%1$d, token_file: token, listen: '127.0.0.1:%d', replicas: 1}"
              .formatted(i, FreePorts.inARow(3) + 1));
    }
    machine.write("token", "a-new-token");
    Path forkline = Machine.ROOT.resolve("bin/forkline");
    String first =
        machine
            .run(
                machine.command(
                    forkline, "restore", PLACE, "c0.yaml", "--before", upTo, "--with", "c1.yaml"))
            .exits(0)
            .out();
    String plan = first.split("restore " + PLACE + " CONFIG --plan ", 2)[1].split("\\s")[0];
    String second =
        machine
            .run(machine.command(forkline, "restore", PLACE, "c1.yaml", "--plan", plan))
            .exits(0)
            .out();

    assertThat(second).contains("shown before " + upTo);
    assertThat(directory.resolve("d1/founding"))
        .hasSameBinaryContentAs(directory.resolve("d0/founding"));
  }

  /** It harms the largest chunk that the newest backup has brought, whose name stays listed. */
  private void restorePastAChangedChunk() throws Exception {
    Set<String> keys = bucket.list("");
    String index =
        keys.stream().filter(key -> key.contains("/backups/")).max(String::compareTo).orElseThrow();
    String newest = index.split("/backups/", 2)[1];
    String brought = ".*/groups/.*/" + Long.parseLong(newest.split("-", 2)[0]) + "-.*";
    var chunks = new HashMap<String, byte[]>();
    for (String key : keys.stream().filter(it -> it.matches(brought)).toList()) {
      chunks.put(key, bucket.get(key));
    }
    var largest =
        Collections.max(chunks.entrySet(), Comparator.comparingInt(it -> it.getValue().length));
    largest.getValue()[0] ^= 1;
    bucket.put(largest.getKey(), largest.getValue());
    machine.write(
        "lone.yaml",
        "{id: c0, role: coordinator, data: lone, token_file: token, listen: '127.0.0.1:%d', replicas: 1}"
            .formatted(FreePorts.inARow(3) + 1));

    var restore =
        machine.command(Machine.ROOT.resolve("bin/forkline"), "restore", PLACE, "lone.yaml");

    assertThat(machine.run(restore).exits(0).out())
        .contains(newest + " is not whole", "OLDER", "shown before " + indexes().getFirst());
  }

  private void run(int count) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      String id = "w" + outputs.size();
      JsonNode state = site.run(id, "look", "{}");
      assertStatus(state, "completed");
      outputs.put(id, state.at("/steps/0/output"));
    }
  }

  /** Waits for one that holds all that has been shown so far. */
  private JsonNode nextBackup(Site of) throws Exception {
    Instant now = Instant.now();
    machine.until(
        "the next backup",
        () -> Instant.parse(backups(of).at("/last/at").asText("" + Instant.EPOCH)).isAfter(now));
    return backups(of).path("last");
  }

  private static JsonNode backups(Site of) throws InterruptedException {
    return of.cluster.send(Request.to("cluster", "backups"));
  }

  private List<Instant> indexes() throws IOException {
    var time = DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSSX");
    return bucket.list("").stream()
        .filter(key -> key.contains("/backups/"))
        .sorted()
        .map(key -> time.parse(key.split("/backups/")[1].split("-")[1], Instant::from))
        .toList();
  }

  private static String[] bearer(Site of) {
    return new String[] {"Authorization", "Bearer " + of.token};
  }

  private static String noise() {
    byte[] bytes = new byte[OUTPUT_BYTES];
    new Random().nextBytes(bytes);
    return "{\"noise\": \"%s\"}".formatted(Base64.getEncoder().encodeToString(bytes));
  }
}
