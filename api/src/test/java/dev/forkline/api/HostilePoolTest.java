package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.CallId;
import dev.forkline.core.worker.ReportBounds;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import dev.forkline.transport.Link;
import dev.forkline.transport.Parcel;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A pool's worker that lies on a real link, beside another tenant's honest one. */
class HostilePoolTest {
  private static final Rig RIG = Rig.shared();
  private static final Outcome FORGED = new Outcome.Succeeded(Json.parse("\"forged\""), null);
  private static final Outcome REAL = new Outcome.Succeeded(Json.parse("\"real\""), null);

  private final Client victims = RIG.namespace();
  private final Client liars = RIG.namespace();
  @AutoClose private final Impostor honest = join(victims, Formats.NEWEST);
  @AutoClose private final Impostor liar = join(liars, Formats.NEWEST);

  @Test
  void itCannotAnswerAnotherPoolsCallsUnderTheSameNames() {
    victims.put("/workflows/w", "{'runbook': 'r'}").expect(201);
    CallId read = honest.awaitOrder(ToWorker.Read.class).call().id();
    lie(new FromWorker.ReadEnded(read, FORGED, 1));
    honest.report(new FromWorker.ReadEnded(read, REAL, 1));

    ToWorker.Release write = honest.awaitOrder(ToWorker.Release.class);
    lie(ended(write, new Outcome.NotSent()));
    lie(ended(write, FORGED));
    honest.report(ended(write, REAL));

    assertThat(victims.settled("w").get("steps").findValuesAsText("output"))
        .containsExactly("real", "real");
    assertThat(honest.orders).filteredOn(ToWorker.Release.class::isInstance).hasSize(1);
    assertThat(liar.orders).isEmpty();
  }

  @Test
  void norSpliceTextIntoAnAnswer() {
    liars.put("/workflows/w", "{'runbook': 'r'}").expect(201);
    CallId read = liar.awaitOrder(ToWorker.Read.class).call().id();
    Json broken = Json.trusted("1}],\"status\":\"completed\"".getBytes(UTF_8));

    liar.report(new FromWorker.ReadEnded(read, new Outcome.Succeeded(broken, null), 1));

    Rig.until(() -> liar.closings.get() > 0);
    assertThat(liars.get("/workflows/w").expect(200).get("steps")).isEmpty();
  }

  @Test
  void aWriteIsNotSentToAWorkerThatHasJustFallenSilent() {
    liars.put("/runbooks/r", "steps: [{id: b, tool: act}]").expect(200);
    Rig.until(() -> liars.get("/pools/site").text().contains("w0"));

    liar.fallSilent();
    liars.put("/workflows/w", "{'runbook': 'r'}").expect(201);

    Rig.until(() -> liars.get("/workflows/w").text().contains("no_worker"));
    assertThat(liar.orders).noneMatch(ToWorker.Release.class::isInstance);
  }

  /** A step with its own time-out asks at once, and an inquiry that comes first stops the write. */
  @Test
  void noInquiryOvertakesAWriteThatWaitsToHearItsOlderWorker() {
    Client team = RIG.namespace();
    try (Impostor older = join(team, Formats.FIFTH)) {
      team.put("/runbooks/r", "steps: [{id: b, tool: act, timeout: 2s}]").expect(200);
      team.put("/workflows/w", "{'runbook': 'r'}").expect(201);

      older.awaitOrder(ToWorker.Inquire.class);

      assertThat(older.orders.getFirst()).isInstanceOf(ToWorker.Release.class);
    }
  }

  @Test
  void itLosesItsLinkForAFrameAnOfferOrAFloodPastItsBounds() {
    var line = new ByteBudget.Line("another", "");
    byte[] beat = Codec.encode(new Uplink.Heartbeat(1, false, 0, null));
    byte[] large = Codec.encode(new Uplink.Calling("x".repeat(1 << 20), Json.NULL));

    assertCloses(link -> link.send(large));
    assertCloses(link -> link.send(new Parcel(line, Integer.MAX_VALUE, () -> beat, () -> {})));
    assertCloses(link -> link.send(new Parcel(line, 40_000, () -> large, () -> {})));
    assertCloses(link -> IntStream.range(0, 500_000).forEach(_ -> link.send(beat)));
  }

  @Test
  void andForLongListsOfReadsThatNobodyOrdered() {
    var unasked = new FromWorker.OpenRead(new CallId(0, 1, 1), "a", Json.NULL, 1);
    byte[] list =
        Codec.encode(
            new Uplink.Report(
                new FromWorker.Holding(
                    0, 1, List.of(), Collections.nCopies(200_000, unasked), List.of())),
            Formats.FOURTH);

    assertCloses(
        link ->
            link.send(new Parcel(new ByteBudget.Line("", ""), list.length, () -> list, () -> {})));
  }

  /** Most of the mutants that decode are about its own open calls, so they reach the leader. */
  @Test
  void noMutationOfItsReportsHarmsALeader() {
    var random = new SplittableRandom(1);
    int sent = 0;
    for (int round = 0; round < 30; round++) {
      liar.orders.clear();
      liars
          .put(
              "/runbooks/f" + round,
              "steps: [{id: a, tool: %s}]".formatted(round % 2 == 0 ? "look" : "act"))
          .expect(201);
      liars.put("/workflows/f" + round, "{'runbook': 'f%d'}".formatted(round)).expect(201);
      List<FromWorker> truths =
          round % 2 == 0
              ? truthsOf(liar.awaitOrder(ToWorker.Read.class))
              : truthsOf(liar.awaitOrder(ToWorker.Release.class));
      for (int i = 0; i < 1_000; i++) {
        var truth = new Uplink.Report(truths.get(random.nextInt(truths.size())));
        byte[] mutant =
            mutate(
                random.nextBoolean() ? Codec.encode(truth) : Codec.encode(truth, Formats.NEWEST),
                random);
        if (keepsItsLink(mutant)) {
          liar.link().send(mutant);
          sent++;
        }
      }
      liars.post("/workflows/f" + round + "/cancel", "{}");
      assertThat(liars.get("/workflows/f" + round).expect(200).toString()).doesNotContain("bug");
    }

    assertThat(sent).isGreaterThan(1_000);
    assertCloses(link -> link.send(new byte[] {4, -1, -1, -1, -1, -1}));
    assertThat(RIG.coordinator().nodeStatus().replicas())
        .allMatch(shard -> shard.failure() == null);
  }

  private static List<FromWorker> truthsOf(ToWorker.Read read) {
    CallId id = read.call().id();
    var held = new FromWorker.HeldRead(id, read.version(), false, 1, REAL, 1);
    var open = new FromWorker.OpenRead(id, "team", read.call().tool(), 1);
    return List.of(
        new FromWorker.ReadEnded(id, new Outcome.NotApplied("busy", Long.MAX_VALUE, true), -1),
        new FromWorker.ReadEnded(id, REAL, Long.MAX_VALUE),
        new FromWorker.ReadOverdue(id, 1L),
        new FromWorker.Ready(id),
        new FromWorker.ReadLeft(id),
        new FromWorker.ReadsDelayed(id.shard(), List.of(id, id)),
        new FromWorker.ReadDropped(id, REAL, 1),
        new FromWorker.Holding(id.shard(), id.term(), List.of(held), List.of(open), List.of()));
  }

  private static List<FromWorker> truthsOf(ToWorker.Release write) {
    return List.of(
        ended(write, REAL),
        ended(write, new Outcome.NotSent()),
        ended(write, new Outcome.Unknown("lost", Long.MAX_VALUE)),
        ended(write, new Outcome.Rejected("no", true)),
        new FromWorker.Ready(write.call().id()),
        new FromWorker.WriteOpen(write.call().id(), write.write(), Long.MAX_VALUE));
  }

  private static byte[] mutate(byte[] bytes, SplittableRandom random) {
    for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    return random.nextInt(10) == 0
        ? Arrays.copyOf(bytes, random.nextInt(1, 2 * bytes.length))
        : bytes;
  }

  /** As the gateway reads it. An {@link Error} here fails the test. */
  private static boolean keepsItsLink(byte[] message) {
    try {
      if (requireNonNull(Codec.decode(message, Uplink.class))
          instanceof Uplink.Report(var report)) {
        ReportBounds.apply(report);
      }
      return true;
    } catch (RuntimeException malformed) {
      return false;
    }
  }

  /** Returns once the gateway has read it, as its answer to the garbage behind it shows. */
  private void lie(FromWorker report) {
    liar.report(report);
    assertCloses(link -> link.send(new byte[] {0}));
  }

  private void assertCloses(Consumer<Link> abuse) {
    Link link = liar.link();
    abuse.accept(link);
    Rig.until(() -> !link.isOpen());
  }

  private static FromWorker ended(ToWorker.Release write, Outcome outcome) {
    return new FromWorker.WriteEnded(write.call().id(), write.write(), outcome, 1);
  }

  private static Impostor join(Client team, int format) {
    String token = team.put("/pools/site", "{}").expect(201).get("token").asText();
    team.put("/tools/look", "{effect: read, pool: site, url: 'http://tool'}").expect(201);
    team.put("/tools/act", "{effect: write, pool: site, url: 'http://tool'}").expect(201);
    team.put("/runbooks/r", "steps: [{id: a, tool: look}, {id: b, tool: act}]").expect(201);
    return new Impostor(RIG.port, token, format);
  }
}
