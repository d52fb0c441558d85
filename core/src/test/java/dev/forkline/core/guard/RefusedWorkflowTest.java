package dev.forkline.core.guard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Priority;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Tool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tool answers 429 to every call of some old workflows, and would take any other's. */
class RefusedWorkflowTest {
  private static final Tool PAGER =
      Tool.of(
          Json.parse(
              """
              {"kind": "tool", "name": "page", "effect": "write", "url": "http://127.0.0.1/p"}"""));

  private final Site site = new Site(3, "", 1);
  private final List<CallGate.Permit> refused = new ArrayList<>();
  private final Map<CallGate.Permit, Long> starts = new HashMap<>();

  @Test
  void aYoungerWorkflowStillGetsAPlace() {
    for (int item = 0; item < 30; item++) {
      refused.add(ask(0));
    }
    refuseFor(10_000);

    CallGate.Permit younger = ask(site.now);
    assertThat(younger.isGranted()).isFalse();

    refuseFor(2_000);
    assertThat(younger.isGranted()).isTrue();
  }

  @Test
  void alsoBehindAStormOfRefusedWorkflows() {
    startStorm();
    refuseFor(10_000);

    CallGate.Permit younger = ask(site.now);

    refuseFor(2_000);
    assertThat(younger.isGranted()).isTrue();
  }

  @Test
  void andInTheMidstOfOne() {
    startStorm();
    refuseFor(10_000);

    CallGate.Permit between = ask(site.now);
    startStorm();

    refuseFor(2_000);
    assertThat(between.isGranted()).isTrue();
  }

  @Test
  void oneWithADeadlineLeavesAfterAThirdOfItsTime() {
    startLargeStorm();
    CallGate.Permit pressed = ask(site.now, site.now + 30_000);
    CallGate.Permit patient = ask(site.now + 1);
    site.run(1);
    startStorm();

    refuseFor(9_800);
    assertThat(pressed.isGranted()).isFalse();
    refuseFor(400);
    assertThat(pressed.isGranted()).isTrue();
    assertThat(patient.isGranted()).isFalse();

    CallGate.Permit youngest = ask(site.now);
    refuseFor(1_000);
    assertThat(youngest.isGranted()).as("the queue goes on beside it").isTrue();
  }

  @Test
  void butNotWhileTheQueueMoves() {
    assertThat(leavesWhileTheHeadSucceeds(4)).isFalse();
  }

  @Test
  void thoughEvenThenBeforeItsDeadline() {
    assertThat(leavesWhileTheHeadSucceeds(6)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"20000, 17000", "60000, 54000", "200000, 180000"})
  void withATenthOfItsTimeLeftAndThreeSecondsAtLeast(long timeMillis, long leavesAfter) {
    startLargeStorm();
    long askedAt = site.now;
    CallGate.Permit pressed = ask(askedAt, askedAt + timeMillis);
    CallGate.Permit patient = ask(askedAt);
    startStorm();

    while (!pressed.isGranted() && site.now < askedAt + timeMillis) {
      refuseFor(10);
      if (refused.getFirst().isGranted()) {
        refused.getFirst().end(new Outcome.Succeeded(Json.NULL, null), 1, site.now);
        refused.set(0, ask(0));
      }
    }

    assertThat(site.now - askedAt).isBetween(leavesAfter, leavesAfter + 700);
    assertThat(patient.isGranted()).isFalse();
  }

  @Test
  void butNotFromAQueueThatTheToolIsServing() {
    for (int item = 0; item < 60; item++) {
      refused.add(ask(0));
    }
    refuseFor(1_000);
    serveFor(1_000, Integer.MAX_VALUE);
    CallGate.Permit pressed = ask(site.now, site.now + 30_000);

    serveFor(29_000, 3);

    assertThat(pressed.isGranted()).isFalse();
  }

  @Test
  void lastChancesThatSucceedTakeNoneFromThoseBehindThem() {
    startLargeStorm();
    long askedAt = site.now;
    var waiting = new ArrayList<CallGate.Permit>();
    for (int page = 0; page < 100; page++) {
      waiting.add(ask(askedAt, askedAt + 20_000));
    }
    CallGate.Permit last = ask(askedAt, askedAt + 21_000);
    startStorm();

    while (site.now < askedAt + 19_000) {
      refuseFor(10);
      if (refused.getFirst().isGranted()) {
        refused.getFirst().end(new Outcome.Succeeded(Json.NULL, null), 1, site.now);
        refused.set(0, ask(0));
      }
      for (CallGate.Permit page : waiting.stream().filter(CallGate.Permit::isGranted).toList()) {
        page.end(new Outcome.Succeeded(Json.NULL, null), 1, site.now);
        waiting.remove(page);
      }
    }

    assertThat(waiting).isEmpty();
    assertThat(last.isGranted()).isTrue();
  }

  private void serveFor(long millis, int refusingOneIn) {
    int calls = 0;
    for (long end = site.now + millis; site.now < end; site.run(100)) {
      for (CallGate.Permit open : refused.stream().filter(CallGate.Permit::isGranted).toList()) {
        boolean refuses = ++calls % refusingOneIn == 0;
        open.end(refuses ? site.refusal : new Outcome.Succeeded(Json.NULL, null), 1, site.now);
        refused.set(refused.indexOf(open), ask(0));
      }
    }
  }

  /** Its deadline is 30 s off, and each round takes 5 s or a little more. */
  private boolean leavesWhileTheHeadSucceeds(int rounds) {
    startLargeStorm();
    CallGate.Permit pressed = ask(site.now, site.now + 30_000);
    startStorm();

    for (int round = 0; round < rounds; round++) {
      refuseFor(5_000);
      while (!refused.getFirst().isGranted()) {
        refuseFor(10);
      }
      refused.removeFirst().end(new Outcome.Succeeded(Json.NULL, null), 1, site.now);
    }

    return pressed.isGranted();
  }

  /** Most of it has yet to make an attempt. */
  private void startLargeStorm() {
    startStorm();
    refuseFor(10_000);
    for (int wave = 0; wave < 10; wave++) {
      startStorm();
    }
  }

  private void startStorm() {
    for (int workflow = 0; workflow < 40; workflow++) {
      site.run(1);
      refused.add(ask(site.now));
    }
  }

  private void refuseFor(long millis) {
    for (long end = site.now + millis; site.now < end; site.run(10)) {
      for (int item = 0; item < refused.size(); item++) {
        if (refused.get(item).isGranted()) {
          refused.get(item).end(site.refusal, 1, site.now);
          refused.set(item, ask(requireNonNull(starts.get(refused.get(item)))));
        }
      }
    }
  }

  private CallGate.Permit ask(long startedAt) {
    return ask(startedAt, Long.MAX_VALUE);
  }

  private CallGate.Permit ask(long startedAt, long deadline) {
    var target =
        new CallGate.Target(
            "default", "triage", PAGER, Json.NULL, Priority.NORMAL, Long.MAX_VALUE, 0, deadline);
    CallGate.Permit permit =
        site.leaderOf(0).guard.confirmed(target, startedAt, () -> {}, site.now);
    starts.put(permit, startedAt);
    return permit;
  }
}
