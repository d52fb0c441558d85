package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.CallId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import dev.forkline.worker.secret.Secrets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resend has the bytes of its original, or does not leave. */
class RotatedSecretTest extends Rig {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "path: /${{ secrets.KEY }}",
        "query: {key: '${{ secrets.KEY }}'}",
        "body: {key: '${{ secrets.KEY }}'}",
        "form: {key: '${{ secrets.KEY }}'}"
      })
  void itLeavesUntilItsOwnSecretChanges(String field) throws Exception {
    Json tool =
        tool("write", "deduplicates: 1h", "headers: {Login: '${{ secrets.LOGIN }}'}", field);
    server.script = request -> request.reply(502, "");
    putSecret("KEY", "first-key");
    putSecret("LOGIN", "first-login");
    CallId original = sendOriginal(tool).original();
    assertThat(leader.outcomeOf(original)).isInstanceOf(Outcome.Unknown.class);

    putSecret("LOGIN", "second-login");
    assertThat(resend(tool, original)).isInstanceOf(Outcome.Unknown.class);
    putSecret("KEY", "second-key");

    assertThat(resend(tool, original)).asString().contains("Rejected", "has changed");
    assertThat(server.seen)
        .hasSize(2)
        .allMatch(seen -> (seen.line() + seen.body()).contains("first-key"));
  }

  @Test
  void anotherWorkerSendsTheSameBytesByTheirFingerprintAndNoOthers() throws Exception {
    Json tool = tool("write", "deduplicates: 1h", "body: {key: '${{ secrets.KEY }}'}");
    server.script = request -> request.reply(502, "");
    putSecret("KEY", "first-key");
    Uplink.Fingerprint fingerprint = sendOriginal(tool);
    CallId original = fingerprint.original();
    leader.outcomeOf(original);
    worker.close();
    leader.close();
    leader = new StandInLeader("c1");
    worker = leader.startWorker(new Secrets(directory, Map.of()));
    leader.read(tool("read"), "{}"); // It takes the original's number.

    leader.send(new Downlink.Compare(fingerprint));
    assertThat(resend(tool, original)).isInstanceOf(Outcome.Unknown.class);
    putSecret("KEY", "second-key");

    assertThat(resend(tool, original)).asString().contains("Rejected", "has changed");
    assertThat(server.seen).filteredOn(seen -> seen.body().contains("first-key")).hasSize(2);
    assertThat(server.seen).noneMatch(seen -> seen.body().contains("second-key"));
  }

  @Test
  void itLeavesInEachRoundOfAChangeOfTheClustersToken() throws Exception {
    Json tool = tool("write", "deduplicates: 1h", "body: {key: '${{ secrets.KEY }}'}");
    server.script = request -> request.reply(502, "");
    putSecret("KEY", "first-key");
    Uplink.Fingerprint fingerprint = sendOriginal(tool);
    CallId original = fingerprint.original();
    leader.outcomeOf(original);
    String old = StandInLeader.TOKEN;
    String next = "the-next-cluster-token";

    for (String tokens : List.of(old + "\n" + next, next + "\n" + old, next)) {
      restartWith(tokens, fingerprint);
      putSecret("KEY", "second-key");
      assertThat(resend(tool, original)).asString().contains("Rejected", "has changed");
      putSecret("KEY", "first-key");

      assertThat(resend(tool, original)).isInstanceOf(Outcome.Unknown.class);
      CallId again = leader.release(tool, "{}", call -> call.asResend().like(original));
      fingerprint = (Uplink.Fingerprint) nextFingerprint(leader);
      leader.outcomeOf(again);
    }

    assertThat(server.seen).filteredOn(seen -> seen.body().contains("first-key")).hasSize(7);
    assertThat(server.seen).noneMatch(seen -> seen.body().contains("second-key"));
  }

  /** The original may never have left, and the write can then be sent anew. */
  @Test
  void itDoesNotLeaveAWorkerThatDoesNotKnowTheOriginal() throws Exception {
    putSecret("KEY", "first-key");
    Json tool = tool("write", "deduplicates: 1h", "body: {key: '${{ secrets.KEY }}'}");

    assertThat(resend(tool, new CallId(0, 1, 99))).isInstanceOf(Outcome.NotApplied.class);
    assertThat(server.seen).isEmpty();
  }

  @Test
  void anOriginalNeverLeavesWithoutItsGoAhead() throws Exception {
    putSecret("KEY", "first-key");
    Json tool = tool("write", "deduplicates: 1h", "body: {key: '${{ secrets.KEY }}'}");
    server.script = request -> request.reply(200, "{}");
    assertThat(leader.write(tool, "{}")).isInstanceOf(Outcome.Succeeded.class);
    long deadline = leader.await(Uplink.Heartbeat.class, _ -> true).clockMillis() + 2000;

    CallId original = leader.release(tool, "{}", call -> call.like(call.id()), deadline);

    assertThat(leader.outcomeOf(original)).isEqualTo(new Outcome.NotSent());
    leader.send(new Downlink.GoAhead(original));
    leader.write(tool, "{}");
    assertThat(server.seen).hasSize(2);
  }

  @Test
  void theWaitForItIsNoPartOfTheTimeOut() throws Exception {
    putSecret("KEY", "first-key");
    Json tool =
        tool("write", "timeout: 2s", "deduplicates: 1h", "body: {key: '${{ secrets.KEY }}'}");
    server.script = request -> request.reply(200, "{}");
    CallId original = leader.release(tool, "{}", call -> call.like(call.id()));
    leader.await(Uplink.Fingerprint.class, _ -> true);
    long from = leader.await(Uplink.Heartbeat.class, _ -> true).clockMillis();
    leader.await(Uplink.Heartbeat.class, beat -> beat.clockMillis() > from + 2000);
    assertThat(server.seen).isEmpty();

    leader.send(new Downlink.GoAhead(original));

    assertThat(leader.outcomeOf(original)).isInstanceOf(Outcome.Succeeded.class);
  }

  @Test
  void aFingerprintIsToldAgainWithAResend() throws Exception {
    putSecret("KEY", "first-key");
    Json tool = tool("write", "deduplicates: 1h", "body: {key: '${{ secrets.KEY }}'}");
    server.script = request -> request.reply(502, "");
    Uplink.Fingerprint fingerprint = sendOriginal(tool);
    leader.outcomeOf(fingerprint.original());

    leader.release(tool, "{}", call -> call.asResend().like(fingerprint.original()));

    assertThat(nextFingerprint(leader)).isEqualTo(fingerprint);
  }

  @Test
  void itIsKeyedByWhatTheCoordinatorsGiveAndNotByTheWorkersToken() throws Exception {
    putSecret("KEY", "first-key");
    Json tool = tool("write", "deduplicates: 1h", "body: {key: '${{ secrets.KEY }}'}");
    server.script = request -> request.reply(502, "");
    leader.send(new Downlink.DigestKeys(List.of("shared")));
    Uplink.Fingerprint fingerprint = sendOriginal(tool);
    leader.outcomeOf(fingerprint.original());
    worker.close();
    leader.close();
    leader = new StandInLeader("c1", "another-token");
    worker = leader.startWorker(new Secrets(directory, Map.of()), "another-token");
    leader.read(tool("read"), "{}"); // It takes the original's number.
    leader.send(new Downlink.Compare(fingerprint));
    assertThat(resend(tool, fingerprint.original())).isInstanceOf(Outcome.Rejected.class);

    leader.send(new Downlink.DigestKeys(List.of("shared")));
    leader.send(new Downlink.DigestKeys(List.of("next")));

    assertThat(resend(tool, fingerprint.original())).isInstanceOf(Outcome.Unknown.class);
    assertThat(server.seen).filteredOn(seen -> seen.body().contains("first-key")).hasSize(2);
  }

  /** Heartbeats keep coming, so their clock bounds the wait. */
  private static Uplink nextFingerprint(StandInLeader at) throws InterruptedException {
    return at.await(
        Uplink.class,
        it ->
            it instanceof Uplink.Fingerprint
                || (it instanceof Uplink.Heartbeat beat && beat.clockMillis() > 60_000));
  }

  private Uplink.Fingerprint sendOriginal(Json tool) throws Exception {
    CallId original = leader.release(tool, "{}", call -> call.like(call.id()));
    var fingerprint = (Uplink.Fingerprint) nextFingerprint(leader);
    leader.send(new Downlink.GoAhead(original));
    return fingerprint;
  }

  private Outcome resend(Json tool, CallId original) throws Exception {
    return leader.outcomeOf(leader.release(tool, "{}", call -> call.asResend().like(original)));
  }

  private void restartWith(String tokens, Uplink.Fingerprint logged) throws Exception {
    worker.close();
    leader.close();
    leader = new StandInLeader("c1", tokens);
    worker = leader.startWorker(new Secrets(directory, Map.of()), tokens);
    leader.read(tool("read"), "{}"); // It takes the original's number.
    leader.send(new Downlink.Compare(logged));
  }
}
