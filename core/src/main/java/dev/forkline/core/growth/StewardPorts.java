package dev.forkline.core.growth;

import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Descent;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Steward} needs of its node. Whatever is to run later runs on the steward's thread,
 * and never once its term is over.
 */
public interface StewardPorts {
  long now();

  void after(long millis, Runnable then);

  /** Whether the node's leaders are being kept waiting. */
  boolean isPressed();

  /** Starts this term's one {@code Leader}. */
  void serve(int shards, @Nullable Descent descent);

  /** Ends that leader as if it were deposed, and waits until it has no batch in flight. */
  void stopServing(Runnable then);

  /** Only while no leader serves, and one at a time. */
  void append(Batch batch, Runnable onCommit);

  /** Sends it to its child's leader, and says after a while whether that has it. */
  void send(Consignment consignment, Consumer<Boolean> onAnswer);

  /** Ends this term. The next is later than {@code after} too. */
  void renewTerm(long after);
}
