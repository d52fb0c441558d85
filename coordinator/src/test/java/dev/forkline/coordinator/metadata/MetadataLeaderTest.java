package dev.forkline.coordinator.metadata;

import static dev.forkline.coordinator.peers.Listener.contact;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.backup.Manifest;
import dev.forkline.coordinator.catalog.CatalogLimits;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.catalog.VolumeStore;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.Listener;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.coordinator.peers.Trio;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.replication.Log;
import dev.forkline.store.Archive;
import dev.forkline.store.Stores;
import dev.forkline.store.expiry.Retention;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader of a metadata group whose rounds end when the test says so. */
class MetadataLeaderTest {
  private static final Topology ALONE = Topology.found("test", 1, 1, List.of(contact("a", "a")));
  private static final long NOON = 1_800_000_000_000L;
  private static final long MONTH = 30 * 86_400_000L;

  @AutoClose private final Listener peers = new Listener();
  @AutoClose private final Archive archive;
  private final ClusterClock clock = new ClusterClock(NOON, () -> 0);
  private final Queue<Runnable> rounds = new ArrayDeque<>();
  private final Queue<CompletableFuture<Void>> confirmations = new ArrayDeque<>();
  private Metadata state = Metadata.founding(ALONE, CatalogState.initial());

  MetadataLeaderTest(@TempDir Path directory) throws IOException {
    Stores.open(directory.resolve("stores"), Retention.DEFAULT, () -> 0).close();
    archive = Archive.keepingAll(directory.resolve("shelf"));
  }

  @Test
  void aCopyOfLostEntriesIsReplacedButOnlyByALeaderThatHasSinceCommitted() {
    Metadata lost = after(after(state, making("one")), making("two"));
    MetadataLeader leader = lead();
    leader.tend();
    var answer = sync(leader, lost);

    endRound();
    assertThat(answer).as("after a round that began before the question").isNotDone();
    leader.tend();
    endRound();

    assertThat(answer.join().updates()).singleElement().isInstanceOf(Update.Whole.class);
  }

  @Test
  void leasesAreRenewedWhileAnAppendWaitsForTheDisksButOnlyOnAMajoritysWord() {
    MetadataLeader leader = lead();
    leader.tend();
    var answer = sync(leader, state);
    confirmations.remove().completeExceptionally(new IOException("too few answered"));
    assertThat(answer).isNotDone();

    leader.tend();
    confirmations.remove().complete(null);

    assertThat(answer.getNow(null).leaseMillis()).isGreaterThanOrEqualTo(Sync.LEASE_MILLIS);
  }

  @Test
  void aChangeOutwaitsALeaseThatWasGivenDuringItsAppend() {
    MetadataLeader leader = lead();
    Metadata before = state;
    var verdict = propose(leader, making("new"));
    var answer = sync(leader, before);
    leader.tend();
    confirmations.remove().complete(null);
    assertThat(answer.getNow(null).updates()).isEmpty();

    endRound();
    assertThat(verdict).isNotDone();

    sync(leader, state);
    assertThat(verdict).isDone();
  }

  @Test
  void aLeaderThatIsDeposedBeforeItIsConfirmedGivesNoLease() {
    MetadataLeader leader = lead();
    leader.tend();
    var answer = sync(leader, state);

    leader.stop();
    confirmations.remove().complete(null);

    assertThat(answer).isCompletedExceptionally();
  }

  @Test
  void aCopyOfLostEntriesIsNotReplacedOnARoundThatALaterOneHasOvertaken() {
    Metadata lost = after(state, making("lost"));
    MetadataLeader leader = lead();
    propose(leader, making("new"));
    var answer = sync(leader, lost);
    leader.tend();

    endRound();
    assertThat(answer).isNotDone();

    confirmations.remove().complete(null);
    assertThat(answer.getNow(null).updates()).singleElement().isInstanceOf(Update.Whole.class);
  }

  @Test
  void aChangeWaitsForACopyOfLostEntriesWhateverItsVersion() {
    Metadata lost = after(state, making("lost"));
    MetadataLeader leader = lead();
    var first = propose(leader, making("new"));
    endRound();
    assertThat(state.version()).isEqualTo(lost.version());
    sync(leader, lost);
    assertThat(first).isNotDone();

    propose(leader, making("newer"));
    endRound();
    assertThat(sync(leader, lost).join().updates())
        .singleElement()
        .isInstanceOf(Update.Whole.class);
    assertThat(first).isNotDone();

    sync(leader, state);
    assertThat(first).isDone();
  }

  @Test
  void aCopyOfThisHistoryGetsOnlyWhatItLacksFromANewLeader() {
    state = after(state, making("earlier"));
    Metadata copy = state;
    MetadataLeader leader = lead();
    propose(leader, making("new"));
    endRound();

    List<Update> updates = sync(leader, copy).join().updates();

    assertThat(updates).singleElement().isInstanceOf(Update.Edited.class);
    assertThat(Metadata.apply(copy, updates.getFirst()).lineage()).isEqualTo(state.lineage());
  }

  /** The news of a leader starts a try while the timer's thread is about to send its own. */
  @Test
  void aNodeIsAnsweredThoughItsOwnEarlierTryComesLast() throws IOException {
    try (var trio = new Trio()) {
      Mesh a = trio.mesh("a");
      MetadataLeader leader = lead();
      var laterTry = new CompletableFuture<Void>();
      a.answer(
          Sync.QUESTION,
          _ -> {
            var lease = sync(leader, state);
            laterTry.complete(null);
            return lease;
          });
      a.claim(Topology.METADATA, 1);
      var isFirst = new AtomicBoolean(true);
      var answer =
          askForLease(
              a,
              () -> {
                if (isFirst.getAndSet(false)) {
                  a.claim(Topology.METADATA, 2);
                  laterTry.join();
                }
              });

      leader.tend();
      endRound();

      assertThat(trio.await(answer)).isCompleted();
    }
  }

  @Test
  void aNodeIsAnsweredThoughAnEarlierTryArrivesOverAMendedLink() throws IOException {
    try (var trio = new Trio()) {
      MetadataLeader leader = lead();
      var asked = new CompletableFuture<Void>();
      trio.mesh("b")
          .answer(
              Sync.QUESTION,
              _ -> {
                asked.complete(null);
                return sync(leader, state);
              });
      trio.mesh("b").claim(Topology.METADATA, 1);
      trio.deliver();
      trio.cut("a", "b");
      var answer = askForLease(trio.mesh("a"), () -> {});
      trio.pulse(50);
      trio.await(asked);
      trio.mendAllAndCatchUp();

      leader.tend();
      endRound();

      assertThat(trio.await(answer)).isCompleted();
    }
  }

  @Test
  void aNodesCatalogFollowsTheGroupBackToALowerRevision() {
    var catalog = new LocalCatalog(() -> Formats.NEWEST, () -> true);
    catalog.update(after(after(state, making("one")), making("two")).catalog());
    catalog.update(after(state, making("new")).catalog());

    assertThat(catalog.state().namespaces()).containsOnlyKeys("default", "new");
  }

  @Test
  void aChangeOutwaitsTheLeaseOfACoordinatorThatHasJustBeenRemoved() {
    state = Metadata.apply(state, new Update.Reshaped(ALONE.removing("gone")));
    MetadataLeader leader = lead();
    var verdict = propose(leader, making("new"));
    endRound();

    sync(leader, state);
    assertThat(verdict).isNotDone();

    leader.sync(
        new Sync("gone", state.version(), null, state.lineage()), new CompletableFuture<>());
    assertThat(verdict).isDone();
  }

  @Test
  void aRestoreIsDatedOnceAndByTheAgreedTime() {
    state = new Manifest(NOON - 60_000, 0, "", state).restoredAs(ALONE);
    MetadataLeader leader = lead();
    leader.tend();
    endRound();
    assertThat(requireNonNull(state.catalog().restore()).at()).isEqualTo(Long.MAX_VALUE);

    clock.align(1);
    leader.tend();
    endRound();

    assertThat(requireNonNull(state.catalog().restore()).at()).isEqualTo(NOON);
    assertThat(state.catalog().awaitsRestoreDate()).isFalse();
  }

  @Test
  void aRestoreThatIsDatedAheadAlsoGetsADateInTheAgreedTime() {
    state = Metadata.apply(state, new Update.FormatRaised(Formats.FIFTH, null));
    state = new Manifest(NOON + MONTH, 0, "", state).restoredAs(ALONE);
    clock.align(1);
    MetadataLeader leader = lead();
    for (int round = 0; round < 3; round++) {
      leader.tend();
      endRound();
    }

    assertThat(requireNonNull(state.catalog().restore()).at()).isEqualTo(NOON + MONTH);
    assertThat(state.catalog().restore().doneBy()).isEqualTo(NOON);
  }

  @Test
  void aChangeIsDatedByTheAgreedTimeAndNotByItsSendersClock() {
    clock.align(1);

    propose(lead(), Command.of("root", NOON + MONTH, new Change.PutNamespace("new")));
    endRound();

    assertThat(state.catalog().audit().getLast().at()).isEqualTo(NOON);
  }

  @Test
  void anEntryFromTheFutureAtTheEndOfAFullTrailStopsNoChange() {
    CatalogState full = state.catalog();
    for (int i = 0; i < CatalogLimits.KEPT_AUDIT_ENTRIES; i++) {
      long at = i == 0 ? NOON + MONTH : NOON - 1;
      full = full.apply(new Command("c" + i, "root", at, new Change.Note(null, "noted"))).state();
    }
    state = Metadata.founding(ALONE, full);

    propose(lead(), Command.of("root", NOON, new Change.PutNamespace("new")));
    endRound();

    assertThat(state.catalog().namespaces()).containsKey("new");
  }

  @Test
  void tokensThatExpireTogetherAreRevokedInOneRound() {
    for (int i = 0; i <= 200; i++) {
      var token =
          new Change.CreateToken(
              "h" + i, "t" + i, null, Role.READ, null, i < 200 ? NOON - i : NOON + MONTH);
      state = after(state, Command.of("root", 0, token));
    }

    clock.align(1);
    lead().tend();
    while (!rounds.isEmpty()) {
      endRound();
    }

    assertThat(state.catalog().tokens()).containsOnlyKeys("h200");
  }

  private MetadataLeader lead() {
    var log =
        (Log)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Log.class},
                (_, method, args) ->
                    method.getName().equals("append") ? append((byte[]) args[1]) : confirmLead());
    return new MetadataLeader(
        log,
        1,
        () -> state,
        new VolumeStore(archive),
        new Seeds(peers.mesh, List.of()),
        new Absences(60_000),
        clock,
        Runnable::run);
  }

  private CompletableFuture<Long> append(byte[] entry) {
    var committed = new CompletableFuture<Long>();
    rounds.add(
        () -> {
          if (entry.length > 0) {
            state = Metadata.apply(state, Codec.decode(entry, Update.class));
          }
          committed.complete(0L);
        });
    return committed;
  }

  private CompletableFuture<Void> confirmLead() {
    var confirmed = new CompletableFuture<Void>();
    confirmations.add(confirmed);
    return confirmed;
  }

  private void endRound() {
    rounds.remove().run();
  }

  private static CompletableFuture<Sync.Answer> sync(MetadataLeader leader, Metadata copy) {
    var answer = new CompletableFuture<Sync.Answer>();
    leader.sync(new Sync("a", copy.version(), null, copy.lineage()), answer);
    return answer;
  }

  private CompletableFuture<Sync.Answer> askForLease(Mesh from, Runnable beforeEachTry) {
    Supplier<Sync> question =
        () -> {
          beforeEachTry.run();
          return new Sync(from.self(), state.version(), null, state.lineage());
        };
    return from.askLeader(Topology.METADATA, Sync.QUESTION, question, 0, 60_000);
  }

  private static CompletableFuture<Verdict> propose(MetadataLeader leader, Command command) {
    var verdict = new CompletableFuture<Verdict>();
    leader.propose(new Proposal.Edit(command), verdict);
    return verdict;
  }

  private static Metadata after(Metadata before, Command command) {
    return Metadata.apply(before, new Update.Edited(command));
  }

  private static Command making(String namespace) {
    return Command.of("root", 0, new Change.PutNamespace(namespace));
  }
}
