package dev.forkline.coordinator;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.peers.UnavailableException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators' answers to one that has been told to found a cluster.
 *
 * @param ids of those that have been reached at the addresses in the config of {@code self}
 * @param answers by id, with its own
 * @param older the ids of those whose release cannot be asked
 */
record FoundingPoll(
    String self, Map<String, String> ids, Map<String, Candidacy> answers, Set<String> older) {

  /**
   * Null if a cluster may be founded.
   *
   * @throws UnavailableException if that turns on one that is silent
   */
  @Nullable InitResult objection() {
    for (var answer : answers.entrySet()) {
      if (!answer.getValue().empty()) {
        return InitResult.exists(answer.getKey());
      }
    }
    List<String> silent = addresses().stream().filter(this::isSilent).toList();
    if (!silent.isEmpty()) {
      throw new UnavailableException(
          "No cluster was founded, since %s has no answer from %s. Every coordinator in its config must run, with the same token and authority."
              .formatted(self, String.join(" or ", silent)));
    }
    String mismatch = mismatch();
    return mismatch == null ? null : InitResult.refused(mismatch);
  }

  /** The same for all who have this list, so that runs which overlap meet in one process. */
  String founder() {
    return addresses().isEmpty() ? self : idAt(addresses().getFirst());
  }

  int shards() {
    return given(Candidacy::shards).stream().findFirst().orElse(Founding.DEFAULT_SHARDS);
  }

  int replicas() {
    return given(Candidacy::replicas).stream().findFirst().orElse(Founding.DEFAULT_REPLICAS);
  }

  private @Nullable String mismatch() {
    var addressOf = new HashMap<String, String>();
    for (String address : addresses()) {
      String id = idAt(address);
      String twin = addressOf.put(id, address);
      if (twin != null) {
        return "%s and %s both have the id %s. Give each coordinator its own, and list it once."
            .formatted(twin, address, id);
      } else if (older.contains(id)) {
        return "Coordinator %s runs an older release. Upgrade it.".formatted(id);
      }
      List<String> theirs = requireNonNull(answers.get(id)).coordinators();
      if (!theirs.equals(addresses())) {
        return "Give all the same \"coordinators\": %s has %s, and %s has %s."
            .formatted(self, addresses(), id, theirs);
      }
    }
    if (given(Candidacy::shards).size() > 1 || given(Candidacy::replicas).size() > 1) {
      return "The coordinators' configs differ in \"shards\" or \"replicas\". Give all the same.";
    } else if (!Founding.REPLICAS.contains(replicas())) {
      return "\"replicas\" must be one of " + Founding.REPLICAS + ".";
    }
    return Founding.lackOfCoordinators(replicas(), addresses().size());
  }

  private List<Integer> given(ToIntFunction<Candidacy> setting) {
    return answers.values().stream()
        .map(setting::applyAsInt)
        .filter(value -> value != 0)
        .distinct()
        .toList();
  }

  private boolean isSilent(String address) {
    String id = ids.get(address);
    return id == null || !(answers.containsKey(id) || older.contains(id));
  }

  private String idAt(String address) {
    return requireNonNull(ids.get(address));
  }

  private List<String> addresses() {
    return requireNonNull(answers.get(self)).coordinators();
  }
}
