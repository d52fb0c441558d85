package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.caching.CacheEvidence;
import dev.forkline.core.caching.Finding;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.predictor.Answer;
import dev.forkline.core.predictor.Forecast;
import dev.forkline.core.predictor.Predictor;
import dev.forkline.core.predictor.Question;
import dev.forkline.runbook.json.TreeSize;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of past workflows. Coordinators pass on their lessons, not their tables, so
 * each learns as fast as one that saw all the traffic, whichever predictor it has.
 */
final class Learning {
  /** Limits what all the others must absorb. A busy runbook is learned well from a sample. */
  private static final int MAX_NEWS_PER_RUNBOOK = 256;

  private static final int MAX_NEWS = 2_048;
  private static final int MAX_PUT_OFF = 4_096;

  /**
   * Of the lessons that nobody is short of, a message has only so many. That is all of them on a
   * quiet cluster, and on a busy one each node soon sees a change for itself.
   */
  private static final int MAX_ROUTINE_NEWS = 16;

  /**
   * A busy node's peers share so many, or learning would cost the square of the cluster's size.
   * Quiet ones see too little for themselves. See journal/small-costs.md.
   */
  private static final int MAX_ROUTINE_NEWS_HEARD = 2 * MAX_ROUTINE_NEWS;

  private static final int MAX_TIMES_TOLD = 50;

  /** Nobody could guess more than this, and the predictor would drop it. */
  private static final int MAX_ANSWER_SIZE = 4_096;

  record Saved(
      List<TrackRecord.Saved> records,
      List<byte[]> predictor,
      @Since(Formats.SECOND) @Nullable List<Lesson.Hedged> hedges,
      @Since(Formats.SIXTH) @Nullable List<Finding> findings) {}

  private record PutOff(TrackRecord record, Lesson lesson) {}

  private final Predictor predictor;

  final TrackRecords records;
  final LatestReplies latest;
  final CacheEvidence caches = new CacheEvidence();
  private final Map<TrackRecord, List<Lesson>> news = new LinkedHashMap<>();
  private int newsCount;

  /**
   * A busy node learns with its next gossip, which spares its leaders and finds the tables warm.
   */
  private final BlockingQueue<PutOff> putOff = new ArrayBlockingQueue<>(MAX_PUT_OFF);

  private volatile boolean gossips;
  private volatile int busyShare = MAX_ROUTINE_NEWS;
  private volatile int routineShare = MAX_ROUTINE_NEWS;
  private final AtomicInteger routineCount = new AtomicInteger();

  Learning(Predictor predictor, LessonArchive archive) {

    this.predictor = predictor;
    latest = new LatestReplies(predictor::admitsLatestReplies);
    records = new TrackRecords(predictor, archive);
  }

  TrackRecord record(String namespace, String runbook) {
    return records.use(namespace, runbook);
  }

  Forecast guess(Question question) {
    return predictor.guess(question);
  }

  /** Learns from a result that this node has seen, and keeps it for the others. */
  void teach(TrackRecord record, Lesson lesson) {
    if (lesson instanceof Lesson.Answered(_, Answer answer, _, _)
        && !TreeSize.isWithin(answer.example(), MAX_ANSWER_SIZE)) {
      return;
    }
    boolean busy = gossips && routineCount.get() >= MAX_ROUTINE_NEWS;
    if (!busy
        || !(lesson instanceof Lesson.Answered)
        || !putOff.offer(new PutOff(record, lesson))) {
      teachNow(record, lesson);
    }
  }

  private void teachNow(TrackRecord record, Lesson lesson) {
    boolean wanted = isShortOf(record, lesson);
    if (!learn(record.isOut ? record(record.namespace, record.runbook) : record, lesson)) {
      return;
    }
    if (!wanted
        && (routineCount.get() >= MAX_ROUTINE_NEWS
            || routineCount.incrementAndGet() > routineShare)) {
      return;
    }
    synchronized (news) {
      if (newsCount < MAX_NEWS) {
        List<Lesson> own = news.computeIfAbsent(record, _ -> new ArrayList<>());
        if (own.size() < MAX_NEWS_PER_RUNBOOK) {
          own.add(lesson);
          newsCount++;
        }
      }
    }
  }

  /** It never goes by the answer, or the others would count surprises too often. */
  private boolean isShortOf(TrackRecord record, Lesson lesson) {
    return switch (lesson) {
      case Lesson.Answered answered -> predictor.isShortOfLessons(answered.question());
      case Lesson.Timed _, Lesson.Cached _ -> true;
      case Lesson.Hedged hedged ->
          record.shared.hedges(hedged.tool(), hedged.time()).isShortOfLessons();
    };
  }

  /** Says whether the lesson was of any use. */
  private boolean learn(TrackRecord record, Lesson lesson) {
    switch (lesson) {
      case Lesson.Answered(var question, var answer, boolean refuted, _) -> {
        if (refuted) {
          return predictor.overhear(question, answer);
        }
        record.guessed(question.topic(), predictor.learn(question, answer));
      }
      case Lesson.Timed timed -> {
        // A node that sees a step often enough soon knows its time without help.
        return record.times(timed.step()).add(timed.millis()) <= MAX_TIMES_TOLD;
      }
      case Lesson.Hedged hedged ->
          record.shared.hedges(hedged.tool(), hedged.time()).learn(hedged.payoff());
      case Lesson.Cached cached -> {
        return record.caching(cached.step()).note(cached.tool(), cached.shown());
      }
    }
    return true;
  }

  void shareGossipAmong(int nodes) {
    busyShare = Math.clamp(MAX_ROUTINE_NEWS_HEARD / Math.max(1, nodes - 1), 1, MAX_ROUTINE_NEWS);
  }

  byte @Nullable [] gossip(int format) {
    gossips = true;
    var due = new ArrayList<PutOff>();
    putOff.drainTo(due);
    due.stream().filter(it -> !it.record.isOut).forEach(it -> teachNow(it.record, it.lesson));
    var lessons = new ArrayList<Lesson>();
    synchronized (news) {
      news.values().forEach(lessons::addAll);
      news.clear();
      newsCount = 0;
      routineShare = routineCount.getAndSet(0) >= MAX_ROUTINE_NEWS ? busyShare : MAX_ROUTINE_NEWS;
    }
    List<Finding> findings = caches.takeNews();
    return lessons.isEmpty() && findings.isEmpty() ? null : News.encode(lessons, findings, format);
  }

  void absorb(byte[] gossip, long now) {
    News told = Codec.decode(gossip, News.class);
    caches.absorb(requireNonNullElse(told.findings(), List.of()));
    for (Lesson lesson : told.lessons()) {
      TrackRecord record =
          switch (lesson) {
            case Lesson.Answered(var question, _, _, _) ->
                records.hearOf(question.topic().namespace(), question.topic().runbook());
            case Lesson.Timed timed -> records.hearOf(timed.namespace(), timed.runbook());
            case Lesson.Hedged hedged -> records.hearOf(hedged.namespace(), hedged.runbook());
            case Lesson.Cached cached -> records.hearOf(cached.namespace(), cached.runbook());
          };
      if (record != null) {
        learn(record, lesson);
      }
      if (lesson instanceof Lesson.Answered answered) {
        latest.note(answered, now);
      }
    }
  }

  byte[] save() {
    List<TrackRecord> all = records.all();
    List<Finding> findings = caches.all(); // There are none before the sixth format.
    return Codec.encode(
        new Saved(
            all.stream().map(TrackRecord::save).toList(),
            predictor.save(),
            hedges(all),
            findings.isEmpty() ? null : findings));
  }

  void load(byte[] bytes) {
    Saved saved = Codec.decode(bytes, Saved.class);
    caches.absorb(requireNonNullElse(saved.findings(), List.of()));
    records.load(saved);
  }

  private static List<Lesson.Hedged> hedges(List<TrackRecord> records) {
    var done = new HashSet<String>();
    return records.stream()
        .filter(record -> done.add(record.namespace))
        .flatMap(record -> record.hedgesSeen().stream())
        .toList();
  }
}
