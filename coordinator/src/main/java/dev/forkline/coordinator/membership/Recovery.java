package dev.forkline.coordinator.membership;

import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.Question;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Host;
import dev.forkline.replication.Log;
import java.util.ArrayList;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Carries an operator's word to the groups that wait for a replica which is not coming back. */
public final class Recovery {
  record GoOn() {}

  record Outcomes(Map<Integer, String> byGroup) {}

  private static final Question<GoOn, Outcomes> GO_ON =
      new Question<>("go-on", GoOn.class, Outcomes.class);
  private static final long TIMEOUT_MILLIS = 15_000;
  private static final String RESUMED = "resumed";

  private final Peers peers;

  public Recovery(Peers peers, Host host) {
    this.peers = peers;
    peers.answer(GO_ON, _ -> resumeHere(host));
  }

  /** Asks the nodes directly, since the metadata group may be among those that wait. */
  public CompletableFuture<Map<Integer, String>> resume() {
    return peers
        .askAll(GO_ON, new GoOn(), TIMEOUT_MILLIS)
        .thenApply(
            answers -> {
              var all = new TreeMap<Integer, String>();
              for (Outcomes outcomes : answers.values()) {
                outcomes
                    .byGroup()
                    .forEach(
                        (group, outcome) ->
                            all.merge(group, outcome, (a, b) -> a.equals(RESUMED) ? a : b));
              }
              return all;
            });
  }

  private CompletableFuture<Outcomes> resumeHere(Host host) {
    var outcomes = new ConcurrentHashMap<Integer, String>();
    var asked = new ArrayList<CompletableFuture<?>>();
    for (Log log : host.logs()) {
      GroupStatus status = log.status();
      if (status.role() == GroupStatus.Role.RECOVERING && peers.leader(log.group()) == null) {
        asked.add(
            log.forceResume()
                .handle(
                    (_, failure) ->
                        failure == null ? RESUMED : UnavailableException.reason(failure))
                .thenAccept(outcome -> outcomes.put(log.group(), outcome)));
      }
    }
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> new Outcomes(outcomes));
  }
}
