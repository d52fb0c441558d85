package dev.forkline.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import dev.forkline.coordinator.InitResult.InitOutcome;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.transport.Address;
import dev.forkline.transport.config.NodeConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes orders to found a cluster. One coordinator of the list founds it alone, and the others
 * join. That one polls them all itself, so an order that is late or repeated carries no stale word.
 * See journal/kubernetes.md.
 */
final class LiveFounder implements AutoCloseable {
  @Since(Formats.SIXTH)
  record AskCandidacy() {}

  @Since(Formats.SIXTH)
  record FoundCluster() {}

  private static final PeerQuestion<AskCandidacy, Candidacy> CANDIDACY =
      new PeerQuestion<>("candidacy", AskCandidacy.class, Candidacy.class);
  private static final PeerQuestion<FoundCluster, InitResult> FOUND =
      new PeerQuestion<>("found", FoundCluster.class, InitResult.class);

  private static final Logger LOG = LoggerFactory.getLogger(LiveFounder.class);

  /** A member that no list names dials within this: a try that times out, and a pause. */
  private static final long LISTEN_MILLIS = 3_000;

  private static final long POLL_MILLIS = LISTEN_MILLIS + 2_000;
  private static final long FOUND_MILLIS = POLL_MILLIS + 15_000;

  private final NodeConfig config;
  private final Mesh mesh;
  private final boolean used;
  private final Predicate<Founding> found;
  private final ExecutorService thread = Threads.pool("founding", 1);
  private final CompletableFuture<Boolean> listened =
      new CompletableFuture<Boolean>().completeOnTimeout(true, LISTEN_MILLIS, MILLISECONDS);

  /**
   * @param used whether this node's disk had anything of a cluster at its start
   * @param found founds on this node, unless that belongs to a cluster by then. It may block.
   */
  LiveFounder(NodeConfig config, Mesh mesh, boolean used, Predicate<Founding> found) {
    this.config = config;
    this.mesh = mesh;
    this.used = used;
    this.found = found;
    mesh.answer(CANDIDACY, _ -> settled().thenApply(_ -> candidacy()));
    mesh.answer(FOUND, _ -> obey(false));
  }

  CompletableFuture<InitResult> init() {
    return obey(true);
  }

  /** Whether this node neither holds nor has heard of a cluster. */
  boolean isEmpty() {
    return !used && !mesh.hasHeardOfACluster();
  }

  @Override
  public void close() {
    thread.close();
  }

  private CompletableFuture<InitResult> obey(boolean mayPassOn) {
    return settled()
        .thenCompose(
            _ ->
                isEmpty()
                    ? mesh.askAll(CANDIDACY, new AskCandidacy(), POLL_MILLIS)
                    : completedFuture(Map.<String, Candidacy>of()))
        .thenComposeAsync(answers -> decide(pollOf(answers), mayPassOn), thread);
  }

  private CompletableFuture<InitResult> decide(FoundingPoll poll, boolean mayPassOn) {
    InitResult objection = poll.objection();
    if (objection != null) {
      return completedFuture(objection);
    } else if (poll.founder().equals(mesh.self())) {
      return completedFuture(foundHere(poll));
    } else if (mayPassOn) {
      return mesh.ask(poll.founder(), FOUND, new FoundCluster(), FOUND_MILLIS);
    }
    throw new UnavailableException("The coordinators do not agree on who is at which address.");
  }

  private InitResult foundHere(FoundingPoll poll) {
    var founding =
        new Founding(
            UUID.randomUUID().toString(),
            List.of(Contact.of(config)),
            poll.shards(),
            poll.replicas());
    if (!found.test(founding)) {
      return InitResult.exists(mesh.self());
    }
    LOG.info(founding.announcement());
    return new InitResult(InitOutcome.FOUNDED, founding.announcement());
  }

  private FoundingPoll pollOf(Map<String, Candidacy> theirs) {
    Candidacy own = candidacy();
    var answers = new TreeMap<>(theirs);
    answers.put(mesh.self(), own);
    var ids = new HashMap<String, String>();
    own.coordinators().forEach(at -> ids.compute(at, (_, _) -> mesh.answeringAt(at)));
    Set<String> older =
        mesh.live().stream()
            .filter(id -> !answers.containsKey(id) && !mesh.isKnownToRead(id, Formats.SIXTH))
            .collect(toSet());
    return new FoundingPoll(mesh.self(), ids, answers, older);
  }

  private CompletableFuture<Boolean> settled() {
    return isEmpty() ? listened.copy() : completedFuture(true);
  }

  private Candidacy candidacy() {
    var duties = (NodeConfig.Coordinator) config.duties();
    return new Candidacy(
        isEmpty(),
        config.coordinators().stream().map(Address::toString).distinct().sorted().toList(),
        duties.shards(),
        duties.replicas());
  }
}
