package dev.forkline.coordinator.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.Question;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.Sealed;
import dev.forkline.replication.Host;
import dev.forkline.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a coordinator that founded its cluster alone from founding a second one.
 *
 * <p>A copy of its disk from before the others joined says that it is each group's only member, and
 * such a replica has nobody to catch up from. So the disk also lists the groups that have never
 * begun to move. While there are any, a start first asks every coordinator in the config what it
 * holds. A replica of one of those groups elsewhere proves that this disk is an old copy.
 */
public final class LoneFounder {
  record Groups(Set<Integer> groups) {}

  private static final Logger LOG = LoggerFactory.getLogger(LoneFounder.class);
  private static final Question<Groups, Groups> HELD =
      new Question<>("held", Groups.class, Groups.class);
  private static final long ASK_MILLIS = 200;
  private static final long COMPLAIN_MILLIS = 10_000;

  private final Path file;
  private Set<Integer> unmoved;

  /** {@code founding} is null on a node that joined later, or was wiped. */
  public LoneFounder(Path file, @Nullable Topology founding) throws IOException {
    this.file = file;
    Groups saved = Sealed.read(file, Groups.class);
    boolean alone = founding != null && founding.coordinators().size() == 1;
    unmoved =
        saved != null
            ? saved.groups()
            : alone ? requireNonNull(founding).groups().keySet() : Set.of();
  }

  /** Lets founders ask this node. */
  public static void answer(Peers peers, Host host) {
    peers.answer(
        HELD,
        asked ->
            completedFuture(
                new Groups(
                    asked.groups().stream()
                        .filter(group -> host.log(group) != null)
                        .collect(Collectors.toSet()))));
  }

  /** Must see each topology before any replica is moved by it. */
  public synchronized void note(Topology topology) {
    var still = new TreeSet<>(unmoved);
    if (still.removeIf(group -> topology.group(group).moves() > 0)) {
      try {
        Sealed.write(file, new Groups(still));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      unmoved = still;
    }
  }

  /** Blocks until it is known. Call it before this node's replicas start. */
  public boolean hasOldDisk(Mesh mesh, List<Address> coordinators) throws IOException {
    var question = new Groups(unmoved());
    if (question.groups().isEmpty()) {
      return false;
    }
    var silent = new LinkedHashSet<>(coordinators);
    for (long waited = 0; !silent.isEmpty(); waited += ASK_MILLIS) {
      for (Address address : List.copyOf(silent)) {
        Groups held = ask(mesh, address, question);
        if (held != null && !held.groups().isEmpty()) {
          return true;
        } else if (held != null) {
          silent.remove(address);
        }
      }
      pause(silent, waited);
    }
    return false;
  }

  private synchronized Set<Integer> unmoved() {
    return unmoved;
  }

  private static @Nullable Groups ask(Mesh mesh, Address address, Groups question) {
    String id = mesh.answeringAt(address.toString());
    if (mesh.self().equals(id)) {
      return new Groups(Set.of());
    }
    return id == null
        ? null
        : mesh.ask(id, HELD, question, COMPLAIN_MILLIS).exceptionally(_ -> null).join();
  }

  private static void pause(Set<Address> silent, long waited) throws IOException {
    if (silent.isEmpty()) {
      return;
    }
    if (waited % COMPLAIN_MILLIS == 5 * ASK_MILLIS) {
      LOG.warn(
          "This founder waits for {}, to be sure that the cluster has not gone on without it."
              + " Start them, with empty data directories if they have lost theirs.",
          silent);
    }
    try {
      Thread.sleep(ASK_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("Stopped while waiting for " + silent, e);
    }
  }
}
