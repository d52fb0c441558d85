package dev.forkline.core.speculation;

import dev.forkline.core.caching.CacheEvidence;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.predictor.Predictor;
import dev.forkline.core.predictor.TablePredictor;
import dev.forkline.core.state.Submission;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A node's planner. Every method may be called from any thread. */
public final class Speculator implements Planner {
  /** Of a hopeless runbook's workflows, one in this many goes on trying, to notice a change. */
  private static final int TRYING_ONE_IN = 8;

  private final Catalog catalog;
  private final Learning learning;
  private final Tactics tactics;
  private volatile BiConsumer<Submission, Throwable> failures = (_, _) -> {};

  /** Plans with the built-in predictor. */
  public Speculator(Catalog catalog) {
    this(catalog, new TablePredictor(TablePredictor.DEFAULT_MAX_BYTES), Tactics.ALL);
  }

  public Speculator(Catalog catalog, Predictor predictor, Tactics tactics) {
    this(catalog, predictor, tactics, LessonArchive.NONE);
  }

  public Speculator(Catalog catalog, Predictor predictor, Tactics tactics, LessonArchive archive) {
    this.catalog = catalog;
    this.learning = new Learning(predictor, archive);
    this.tactics = tactics;
  }

  @Override
  public Lookahead open(Outlook outlook) {
    return switch (outlook.submission().mode()) {
      case SERIAL -> SerialLookahead.INSTANCE;
      case PARALLEL -> new ParallelLookahead(new RealPath(outlook));
      case SPECULATIVE -> guessing(outlook);
    };
  }

  @Override
  public CacheEvidence cacheEvidence() {
    return learning.caches;
  }

  private Lookahead guessing(Outlook outlook) {
    Submission submission = outlook.submission();
    TrackRecord record = learning.record(submission.key().namespace(), submission.runbook());
    boolean tries = !record.isHopeless() || submission.key().id().hashCode() % TRYING_ONE_IN == 0;
    return new GuessingLookahead(outlook, learning, record, catalog, tactics, tries);
  }

  /** From now on, tells this of each workflow for which it has thrown. */
  public void reportFailuresTo(BiConsumer<Submission, Throwable> log) {
    failures = log;
  }

  @Override
  public void onFailed(Submission workflow, Throwable bug) {
    failures.accept(workflow, bug);
  }

  /**
   * What this node has learned since the last call, for every other coordinator to {@link #absorb};
   * null if there is nothing. Call it about four times a second. A message may be lost.
   */
  public byte @Nullable [] gossip() {
    return learning.gossip(catalog.format());
  }

  /**
   * The more coordinators gossip, this one included, the fewer routine lessons a busy one tells.
   */
  public void shareGossipAmong(int nodes) {
    learning.shareGossipAmong(nodes);
  }

  /** Learns from another coordinator's {@link #gossip}. */
  public void absorb(byte[] gossip, long now) {
    learning.absorb(gossip, now);
  }

  /** All that this node knows of one runbook, for another's {@link #load}; null if nothing. */
  public byte @Nullable [] save(String namespace, String runbook) {
    return learning.records.save(namespace, runbook);
  }

  /** Moves to the archive what has not been used since the last call. Call it every few seconds. */
  public void archiveIdle() {
    learning.records.archiveIdle();
  }

  /** Drops from memory all that was learned for these namespaces. */
  public void forget(Predicate<String> namespaces) {
    learning.records.forget(namespaces);
    learning.latest.forget(namespaces);
    learning.caches.forget(namespaces);
  }

  /** All that is in memory, for a later {@link #load} here or on a new node. */
  public byte[] save() {
    return learning.save();
  }

  /**
   * Takes in what {@link #save} gave.
   *
   * @throws RuntimeException if the bytes are damaged; the planner can still be used
   */
  public void load(byte[] saved) {
    learning.load(saved);
  }

  /** How well each step of a namespace's runbooks has been guessed lately. */
  public List<StepStatistics> statistics(String namespace) {
    return learning.records.in(namespace).stream()
        .sorted(Comparator.comparing(record -> record.runbook))
        .flatMap(record -> record.statistics().stream())
        .toList();
  }
}
