package dev.forkline.core.shard.term;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.runbook.expression.WorkRation;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one workflow's dear evaluations off its leader's turn. Each is tried on a small ration, and
 * if that runs out, is done again on another thread while the workflow waits.
 */
public final class OffThreadEvals {
  private record Key(int step, Object what) {}

  private static final class Errand {
    volatile boolean wanted = true;
    volatile @Nullable Object result;
    volatile @Nullable RuntimeException failure;
    boolean reported;
  }

  private final Context context;
  private final ArgsPortions portions;
  private final String namespace;
  private final Runnable wake;
  private @Nullable Map<Key, Errand> errands;
  private @Nullable NavigableMap<Integer, ArgsPortions.Portion> rooms;
  private @Nullable WorkRation ration;
  private long rationAt;

  public OffThreadEvals(Context context, ArgsPortions portions, String namespace, Runnable wake) {
    this.context = context;
    this.portions = portions;
    this.namespace = namespace;
    this.wake = wake;
  }

  /**
   * The result of some work for a step, or null if the workflow must ask again when it is woken.
   *
   * @param what equal only for work that gives the same result
   * @param work reads nothing that can change, and changes nothing
   */
  public <T> @Nullable T get(int step, Object what, Class<T> type, Supplier<T> work) {
    Errand errand = errands == null ? null : errands.get(new Key(step, what));
    if (errand != null) {
      if (errand.reported && errand.failure != null) {
        throw errand.failure;
      }
      return errand.reported ? type.cast(errand.result) : null;
    }
    if (ration == null || rationAt != context.now()) {
      ration = context.node.timeshare().ration();
      rationAt = context.now();
    }
    if (!ration.hasRunOut()) {
      T result = ration.feed(work);
      if (!ration.hasRunOut()) {
        return result;
      }
    }
    send(new Key(step, what), work);
    return null;
  }

  private void send(Key key, Supplier<?> work) {
    var errand = new Errand();
    errands = errands == null ? new HashMap<>() : errands;
    errands.put(key, errand);
    context.aside(
        namespace,
        () -> {
          try {
            errand.result = errand.wanted ? work.get() : null;
          } catch (RuntimeException e) {
            errand.failure = e;
          } catch (StackOverflowError e) {
            // On the leader's turn a bug costs one term. Here it would halt the node.
            errand.failure = new IllegalStateException("an evaluation overflowed its stack", e);
          }
        },
        () -> {
          errand.reported = true;
          if (errand.wanted) {
            wake.run();
          }
        });
  }

  /** Lets go of one result, which has been given. */
  public void drop(int step, Object what) {
    if (errands != null) {
      errands.remove(new Key(step, what));
    }
  }

  /** Whether a result of this size may be kept until its step is forgotten. */
  public boolean mayKeep(int step, long bytes) {
    if (!portions.isLarge(bytes)) {
      return true;
    }
    ArgsPortions.Portion portion = portions.spare(new ByteBudget.Line(namespace, "plans"), bytes);
    if (portion != null) {
      rooms = rooms == null ? new TreeMap<>() : rooms;
      Optional.ofNullable(rooms.put(step, portion)).ifPresent(ArgsPortions.Portion::close);
    }
    return portion != null;
  }

  /** Drops the work for the steps up to this one. */
  public void forget(int step) {
    while (rooms != null && !rooms.isEmpty() && rooms.firstKey() <= step) {
      rooms.pollFirstEntry().getValue().close();
    }
    if (errands != null) {
      errands.forEach((key, errand) -> errand.wanted = key.step() > step);
      errands.values().removeIf(errand -> !errand.wanted);
    }
  }
}
