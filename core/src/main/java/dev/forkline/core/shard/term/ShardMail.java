package dev.forkline.core.shard.term;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.state.KeyId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages about shared keys to other shards' leaders, in order and until they arrive. So a
 * key that does not change costs no message, however long it stays in doubt.
 *
 * <p>A leader loses what it was told when its term ends. So each new leader greets every shard, and
 * the others then say again where they stand. A receipt is given only after a round of the log, or
 * a deposed leader could swallow a greeting that its successor needs.
 */
public final class ShardMail {
  public static final long REPEAT_MILLIS = 1000;

  /** How much may be on its way to one shard. Each message counts as at least a kilobyte. */
  private static final long WINDOW_BYTES = 1 << 20;

  private final Context context;
  private final Map<Integer, KeyLink> links = new TreeMap<>();
  private IntConsumer onNewLeader = _ -> {};

  public ShardMail(Context context) {
    this.context = context;
  }

  /** {@code listener} hears of each shard whose leader has forgotten what it was told. */
  public void start(IntConsumer listener) {
    onNewLeader = listener;
    for (int shard = 0; context.seat.term() > 1 && shard < context.seat.shards(); shard++) {
      if (shard != context.seat.shard()) {
        link(shard).add(null);
      }
    }
  }

  public void send(int shard, KeyMessage message) {
    link(shard).add(message);
  }

  /** Tells a shard something about a key, once the facts that it rests on are committed. */
  public void tell(int shard, KeyId key, KeyMessage message) {
    context.pendingFacts.then(key.namespace(), () -> send(shard, message));
  }

  public void tellKeyShard(KeyId key, KeyMessage message) {
    tell(key.shard(context.seat.shards()), key, message);
  }

  /** The message in it, unless that is a greeting, a repeat, early, or of an earlier leader. */
  public @Nullable KeyMessage open(KeyMessage.Numbered numbered) {
    if (!Objects.equals(numbered.shards(), context.seat.grownCount())) {
      return null; // Its key or its workflow may be another shard's, and would seem free or over.
    }
    KeyLink link = link(numbered.from());
    return link.isLedIn(numbered.term()) ? link.receive(numbered) : null;
  }

  public void onReceived(KeyMessage.Received receipt) {
    KeyLink link = link(receipt.from());
    if (link.isLedIn(receipt.term()) && receipt.sendersTerm() == context.seat.term()) {
      link.onReceived(receipt.number());
    }
  }

  private KeyLink link(int shard) {
    return links.computeIfAbsent(shard, KeyLink::new);
  }

  private record Letter(long number, @Nullable KeyMessage message) {
    long bytes() {
      return 1024 + (message == null ? 0 : message.valueBytes());
    }
  }

  /** Both directions between this leader and one shard. */
  private final class KeyLink {
    private final int shard;
    private final Deque<Letter> sent = new ArrayDeque<>();
    private final Deque<Letter> unsent = new ArrayDeque<>();
    private final Alarms.Alarm resend = context.alarms.make(this::resend);
    private long sentBytes;
    private long numbers;
    private long theirTerm;
    private long received;
    private boolean acknowledging;

    KeyLink(int shard) {
      this.shard = shard;
    }

    /** False if a later leader has been heard. */
    boolean isLedIn(long term) {
      if (term > theirTerm) {
        boolean replaced = theirTerm != 0;
        theirTerm = term;
        received = 0;
        if (replaced) {
          resend();
          onNewLeader.accept(shard);
        }
      }
      return term == theirTerm;
    }

    void add(@Nullable KeyMessage message) {
      unsent.add(new Letter(++numbers, message));
      fillWindow();
    }

    private void fillWindow() {
      while (!unsent.isEmpty() && sentBytes < WINDOW_BYTES) {
        Letter next = unsent.remove();
        sent.add(next);
        sentBytes += next.bytes();
        post(next);
      }
    }

    private void resend() {
      sent.forEach(this::post);
    }

    private void post(Letter letter) {
      ShardTerm seat = context.seat;
      long oldest = sent.getFirst().number();
      context.emit(
          new Effect.Tell(
              shard,
              new KeyMessage.Numbered(
                  seat.shard(),
                  seat.term(),
                  letter.number(),
                  oldest,
                  letter.message(),
                  seat.grownCount())));
      resend.ringBy(context.now() + REPEAT_MILLIS);
    }

    void onReceived(long number) {
      while (!sent.isEmpty() && sent.getFirst().number() <= number) {
        sentBytes -= sent.remove().bytes();
        resend.clear();
      }
      if (!sent.isEmpty()) {
        resend.ringBy(context.now() + REPEAT_MILLIS);
      }
      fillWindow();
    }

    @Nullable KeyMessage receive(KeyMessage.Numbered numbered) {
      received = Math.max(received, numbered.oldest() - 1); // An earlier leader took those.
      boolean isNext = numbered.number() == received + 1;
      received += isNext ? 1 : 0;
      if (!acknowledging) {
        acknowledging = true;
        context.soon(this::acknowledge);
      }
      return isNext ? numbered.message() : null;
    }

    /** It names only what had arrived before its round began. */
    private void acknowledge() {
      ShardTerm seat = context.seat;
      var receipt = new KeyMessage.Received(seat.shard(), seat.term(), theirTerm, received);
      context.pendingFacts.eventually(
          PendingFacts.SHARD,
          () -> {
            context.emit(new Effect.Tell(shard, receipt));
            acknowledging = receipt.sendersTerm() != theirTerm || receipt.number() != received;
            if (acknowledging) {
              acknowledge();
            }
          });
    }
  }
}
