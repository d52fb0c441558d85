package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pool's link over a line of 512 kbit/s, behind a balancer with large buffers. */
@Tag("long")
@EnabledOnOs(OS.LINUX)
class SlowLineTest {
  private static final int BYTES_A_MILLISECOND = 64;
  private static final int LARGE_BYTES = 1_000_000;
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  @AutoClose private final ServerSocket line = new ServerSocket(0, 0, HERE);
  @AutoClose private final Site site;
  private final AtomicLong carried = new AtomicLong();
  private final AtomicLong carriedDown = new AtomicLong();
  private final List<Socket> accepted = new CopyOnWriteArrayList<>();
  private volatile long openingMillis;

  SlowLineTest(@TempDir Path directory) throws IOException {
    site = new Site(directory);
    Files.writeString(directory.resolve("large"), "x".repeat(LARGE_BYTES));
    Thread.ofPlatform().daemon().start(this::accept);
  }

  @ParameterizedTest
  @CsvSource({"'[cat, large]', 0, 1000000", "'[wc, -c]', 1000000, 7"})
  void aLargeValueArrivesAndSoDoesAWriteBesideIt(String run, int argumentChars, int replyChars)
      throws IOException {
    String commands =
        "commands: {large: {effect: read, run: %s}, c: {effect: write, run: [echo]}}"
            .formatted(run);
    site.start(site.configure(line.getLocalPort(), commands));
    Client team = site.team;
    team.put("/tools/large", "{pool: site, command: large, effect: read}").expect(201);
    team.put("/runbooks/large", "steps: [{id: a, tool: large, args: {q: '${{ input.q }}'}}]");
    String input = "{'runbook': 'large', 'input': {'q': '" + "q".repeat(argumentChars) + "'}}";
    team.put("/workflows/large", input).expect(201);
    Rig.until(() -> carried.get() > LARGE_BYTES / 10);

    assertThat(site.run("effect: write").get("status").asText()).isEqualTo("completed");

    assertThat(team.settled("large").at("/steps/0/output").asText().length()).isEqualTo(replyChars);
  }

  @Test
  void manyRepliesOfMiddlingSizePutNoWriteInDoubt() throws IOException {
    String command = "commands: {c: {effect: write, run: [head, -c, '30000', large], at_once: 32}}";
    site.start(site.configure(line.getLocalPort(), command));
    Client team = site.team;
    team.put("/tools/t", "{pool: site, command: c, effect: write}").expect(201);
    team.put("/runbooks/r", "steps: [{id: a, tool: t, on_doubt: continue}]").expect(201);
    List<String> ids = IntStream.range(0, 32).mapToObj(i -> "w" + i).toList();

    ids.forEach(id -> team.put("/workflows/" + id, "{'runbook': 'r'}").expect(201));

    assertThat(ids)
        .map(id -> team.settled(id).at("/steps/0/status").asText())
        .containsOnly("completed");
  }

  @Test
  void norDoesABurstOfSmallReads() throws IOException {
    String commands =
        "commands: {r: {effect: read, run: ['true']}, c: {effect: write, run: [echo]}}";
    site.start(site.configure(line.getLocalPort(), commands));
    Client team = site.team;
    team.put("/tools/r", "{pool: site, command: r, effect: read}").expect(201);
    team.put("/tools/t", "{pool: site, command: c, effect: write}").expect(201);
    team.put("/runbooks/page", "steps: [{id: a, tool: t, on_doubt: continue}]").expect(201);
    String sweep =
        "steps: [{id: a, tool: r, for_each: %s, args: {n: '${{ item }}', q: %s}}]"
            .formatted(IntStream.range(0, 100).boxed().toList(), "q".repeat(3_500));
    team.put("/runbooks/sweep", sweep).expect(201);
    for (int i = 0; i < 4; i++) {
      team.put("/workflows/sweep" + i, "{'runbook': 'sweep'}").expect(201);
    }
    Rig.until(() -> carried.get() > 100_000);

    team.put("/workflows/page", "{'runbook': 'page'}").expect(201);

    assertThat(team.settled("page").at("/steps/0/status").asText()).isEqualTo("completed");
  }

  @Test
  void norDoesABurstOfSmallWrites() throws IOException {
    site.start(
        site.configure(line.getLocalPort(), "commands: {c: {effect: write, run: ['true']}}"));
    Client team = site.team;
    team.put("/tools/t", "{pool: site, command: c, effect: write}").expect(201);
    String burst =
        "steps: [{id: a, tool: t, for_each: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9], at_once: 10, on_doubt: continue, args: {q: %s}}]"
            .formatted("q".repeat(3_500));
    team.put("/runbooks/r", burst).expect(201);
    List<String> ids = IntStream.range(0, 20).mapToObj(i -> "w" + i).toList();

    ids.forEach(id -> team.put("/workflows/" + id, "{'runbook': 'r'}").expect(201));

    assertThat(ids)
        .map(id -> team.settled(id).at("/steps/0/status").asText())
        .containsOnly("completed");
  }

  @Test
  void readsThatWaitForTheLineDoNotEachCarryTheirTool() throws IOException {
    site.start(site.configure(line.getLocalPort(), "commands: {r: {effect: read, run: ['true']}}"));
    Client team = site.team;
    String tool =
        "{pool: site, command: r, effect: read, description: %s}".formatted("d".repeat(8_000));
    team.put("/tools/r", tool).expect(201);
    String sweep =
        "steps: [{id: a, tool: r, for_each: %s, args: {n: '${{ item }}', q: %s}}]"
            .formatted(IntStream.range(0, 100).boxed().toList(), "q".repeat(1_000));
    team.put("/runbooks/sweep", sweep).expect(201);

    team.put("/workflows/sweep", "{'runbook': 'sweep'}").expect(201);

    assertThat(team.settled("sweep").get("status").asText()).isEqualTo("completed");
    assertThat(carriedDown.get()).isLessThan(100 * 8_000 / 2);
  }

  @Test
  void limitedReadsThatComeLateCrossOnce() throws IOException {
    site.start(site.configure(line.getLocalPort(), "commands: {r: {effect: read, run: ['true']}}"));
    Client team = site.team;
    team.put("/tools/r", "{pool: site, command: r, effect: read, max_rate: 200}").expect(201);
    String sweep =
        "steps: [{id: a, tool: r, for_each: %s, args: {n: '${{ item }}', q: %s}}]"
            .formatted(IntStream.range(0, 150).boxed().toList(), "q".repeat(3_000));
    team.put("/runbooks/sweep", sweep).expect(201);
    team.put("/workflows/sweep", "{'runbook': 'sweep', 'mode': 'parallel'}").expect(201);

    assertThat(team.settled("sweep").get("status").asText()).isEqualTo("completed");
    assertThat(carriedDown.get()).isLessThan(150 * 3_000 * 5 / 4);
  }

  @Test
  void soDoWrites() throws IOException {
    site.start(
        site.configure(
            line.getLocalPort(), "commands: {c: {effect: write, run: ['true'], at_once: 100}}"));
    Client team = site.team;
    team.put("/tools/t", "{pool: site, command: c, effect: write}").expect(201);
    String burst =
        "steps: [{id: a, tool: t, for_each: %s, at_once: 100, args: {q: %s}}]"
            .formatted(IntStream.range(0, 100).boxed().toList(), "q".repeat(6_000));
    team.put("/runbooks/r", burst).expect(201);
    team.put("/workflows/w", "{'runbook': 'r'}").expect(201);

    assertThat(team.settled("w").get("status").asText()).isEqualTo("completed");
    assertThat(carriedDown.get()).isLessThan(100 * 6_000 * 5 / 4);
  }

  @Test
  void aWorkerWaitsAsLongForItsNextLinkAsItsLastOneTook() throws IOException {
    openingMillis = 3_000;
    site.start(site.configure(line.getLocalPort(), "commands: {c: {effect: read, run: [echo]}}"));
    int dials = accepted.size();

    openingMillis = 2_100;
    accepted.getLast().close();

    assertThat(site.run("effect: read").get("status").asText()).isEqualTo("completed");
    assertThat(accepted).hasSizeLessThan(dials + 4);
  }

  private void accept() {
    try {
      while (true) {
        Socket near = line.accept();
        accepted.add(near);
        var far = new Socket(HERE, Rig.shared().port);
        Thread.ofPlatform().daemon().start(() -> carry(near, far));
        Thread.ofPlatform().daemon().start(() -> carry(far, near));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void carry(Socket from, Socket to) {
    try (InputStream in = from.getInputStream();
        OutputStream out = to.getOutputStream()) {
      Thread.sleep(openingMillis);
      var chunk = new byte[4 << 10];
      for (int count = in.read(chunk); count >= 0; count = in.read(chunk)) {
        Thread.sleep(count / BYTES_A_MILLISECOND);
        out.write(chunk, 0, count);
        carried.addAndGet(count);
        carriedDown.addAndGet(accepted.contains(to) ? count : 0);
      }
    } catch (IOException | InterruptedException closed) {
      // Its other half ends too.
    }
  }
}
