package dev.forkline.coordinator.learning;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.speculation.LessonArchive;
import dev.forkline.store.Archive;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each namespace three coordinators that keep its lessons on their disks. The others know of
 * a runbook only while they run it, and start from what a home tells them.
 */
public final class LessonHomes implements LessonArchive, AutoCloseable {
  @Since(Formats.SECOND)
  record OfRunbook(String namespace, String runbook) {}

  @Since(Formats.SECOND)
  record Known(byte @Nullable [] saved) {}

  static final PeerQuestion<OfRunbook, Known> QUESTION =
      new PeerQuestion<>("runbook-lessons", OfRunbook.class, Known.class);

  private static final int HOMES = 3;
  private static final long MAX_BYTES = 1L << 30;
  private static final long FETCH_MILLIS = 2_000;

  private final Archive archive;
  private final Peers peers;
  private final MetadataCopy metadata;
  private volatile Consumer<byte[]> onFetched = _ -> {};

  public LessonHomes(Path directory, Peers peers, MetadataCopy metadata) throws IOException {
    archive = Archive.keepingNewest(directory, MAX_BYTES);
    this.peers = peers;
    this.metadata = metadata;
  }

  void deliverTo(Consumer<byte[]> taker) {
    onFetched = taker;
  }

  Set<String> deletedNamespaces() {
    return metadata.catalog().state().removalsSoFar().deleted();
  }

  @Override
  public boolean isHome(String namespace) {
    Topology topology = metadata.topology();
    Collection<String> members = topology == null ? List.of() : topology.staying();
    return !deletedNamespaces().contains(namespace)
        && (members.size() <= HOMES
            || ranked(members, namespace).limit(HOMES).anyMatch(peers.self()::equals));
  }

  /** By rendezvous hashing, so that a node which comes or goes moves few namespaces. */
  static Stream<String> ranked(Collection<String> nodes, String namespace) {
    return nodes.stream()
        .sorted(
            Comparator.comparingInt(
                node ->
                    Hashing.murmur3_32_fixed().hashString(node + "/" + namespace, UTF_8).asInt()));
  }

  @Override
  public void fetch(String namespace, String runbook) {

    ranked(peers.live(), namespace)
        .filter(node -> !node.equals(peers.self()))
        .findFirst()
        .ifPresent(node -> ask(node, new OfRunbook(namespace, runbook)));
  }

  private void ask(String node, OfRunbook wanted) {
    peers
        .ask(node, QUESTION, wanted, FETCH_MILLIS)
        .thenAccept(
            known -> {
              if (known.saved() != null) {
                onFetched.accept(known.saved());
              }
            });
  }

  @Override
  public byte @Nullable [] read(String namespace, String runbook) {
    return archive.get(namespace + "/" + runbook);
  }

  @Override
  public void write(String namespace, String runbook, byte[] saved) {
    archive.put(namespace + "/" + runbook, saved);
  }

  @Override
  public List<String> runbooks(String namespace) {
    return archive.names(namespace + "/").stream()
        .map(name -> name.substring(namespace.length() + 1))
        .toList();
  }

  void erase(String namespace) {
    archive.names(namespace + "/").forEach(archive::delete);
  }

  @Override
  public void close() {
    archive.close();
  }
}
