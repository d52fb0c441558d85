package dev.forkline.core.predictor;

import dev.forkline.core.codec.Codec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The built-in predictor. Each topic has tables and a lock of its own, so shards seldom wait for
 * each other. At its limit in bytes, the largest and longest unused topics give way.
 */
public final class TablePredictor implements Predictor {
  public static final long DEFAULT_MAX_BYTES = 48 << 20;

  private record Saved(Topic topic, TopicTables tables) {}

  /** A topic's place in memory. Its monitor guards the tables. */
  private static final class Slot {
    final Topic topic;
    final TopicTables tables;
    volatile long countedBytes;
    volatile long taughtAt;
    boolean dropped;

    Slot(Topic topic, TopicTables tables) {
      this.topic = topic;
      this.tables = tables;
    }
  }

  private final long maxBytes;
  private final Map<Topic, Slot> slots = new ConcurrentHashMap<>();

  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong lessons = new AtomicLong();

  public TablePredictor(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Override
  public Forecast guess(Question question) {
    Slot slot = slots.get(question.topic());
    if (slot == null) {
      return Forecast.NONE;
    }
    synchronized (slot) {
      return slot.tables.guess(question);
    }
  }

  @Override
  public boolean learn(Question question, Answer answer) {
    Slot slot =
        slots.computeIfAbsent(question.topic(), topic -> new Slot(topic, new TopicTables()));
    boolean right;
    synchronized (slot) {
      right = slot.tables.learn(question, answer);
      slot.taughtAt = lessons.incrementAndGet();
      recount(slot);
    }
    makeRoom();
    return right;
  }

  @Override
  public boolean overhear(Question question, Answer answer) {
    Slot slot = slots.get(question.topic());
    if (slot == null) {
      return false;
    }
    boolean useful;
    synchronized (slot) {
      useful = slot.tables.overhear(question, answer);
      recount(slot);
    }
    makeRoom();
    return useful;
  }

  @Override
  public boolean isShortOfLessons(Question question) {
    Slot slot = slots.get(question.topic());
    if (slot == null) {
      return true;
    }
    synchronized (slot) {
      return slot.tables.isShortOfLessons(question);
    }
  }

  @Override
  public boolean admitsLatestReplies() {
    return true;
  }

  private void recount(Slot slot) {
    long size = slot.dropped ? 0 : slot.tables.bytes();
    bytes.addAndGet(size - slot.countedBytes);
    slot.countedBytes = size;
  }

  private void makeRoom() {
    if (bytes.get() > maxBytes) {
      // Choosing victims looks at every topic, so free enough for many more lessons.
      shrinkTo(maxBytes - Math.min(maxBytes, DEFAULT_MAX_BYTES) / 16);
    }
  }

  private synchronized void shrinkTo(long targetBytes) {
    record Victim(Slot slot, double burden) {}
    while (bytes.get() > targetBytes && !slots.isEmpty()) {
      long now = lessons.get() + slots.size();
      slots.values().stream()
          .map(slot -> new Victim(slot, (double) slot.countedBytes * (now - slot.taughtAt)))
          .sorted(Comparator.comparingDouble(Victim::burden).reversed())
          .limit(1 + slots.size() / 8)
          .takeWhile(_ -> bytes.get() > targetBytes)
          .forEachOrdered(victim -> shrink(victim.slot()));
    }
  }

  private void shrink(Slot slot) {
    synchronized (slot) {
      if (!slot.tables.shrink()) {
        slot.dropped = true;
        slots.remove(slot.topic);
      }
      recount(slot);
    }
  }

  /** An estimate of the heap that the tables take. */
  public long bytes() {
    return bytes.get();
  }

  /**
   * It must fit one message to a node of any size. The largest topics are left out first, since
   * they are the busiest, and so the soonest learned again.
   */
  @Override
  public List<byte[]> save() {
    record Sized(Slot slot, long bytes) {}

    List<Sized> smallestFirst =
        slots.values().stream()
            .map(slot -> new Sized(slot, slot.countedBytes))
            .sorted(Comparator.comparingLong(Sized::bytes))
            .toList();
    var pieces = new ArrayList<byte[]>();
    long room = DEFAULT_MAX_BYTES;
    for (Sized topic : smallestFirst) {
      room -= topic.bytes();
      if (room >= 0) {
        pieces.add(encode(topic.slot()));
      }
    }
    return pieces;
  }

  @Override
  public byte @Nullable [] save(Topic topic) {
    Slot slot = slots.get(topic);
    return slot == null ? null : encode(slot);
  }

  @Override
  public void forget(Topic topic) {
    drop(slots.remove(topic));
  }

  private static byte[] encode(Slot slot) {
    synchronized (slot) {
      return Codec.encode(new Saved(slot.topic, slot.tables));
    }
  }

  /**
   * A topic that this node has begun to learn by itself is replaced if the saved one knows more.
   */
  @Override
  public void load(byte[] piece) {
    Saved saved = Codec.decode(piece, Saved.class);
    var loaded = new Slot(saved.topic(), saved.tables());
    loaded.taughtAt = lessons.get();
    synchronized (loaded) {
      Slot own = slots.get(saved.topic());
      if (own == null || own.countedBytes < saved.tables().bytes()) {
        drop(slots.put(saved.topic(), loaded));
        recount(loaded);
      }
    }
    makeRoom();
  }

  private void drop(@Nullable Slot slot) {
    if (slot != null) {
      synchronized (slot) {
        slot.dropped = true;
        recount(slot);
      }
    }
  }
}
