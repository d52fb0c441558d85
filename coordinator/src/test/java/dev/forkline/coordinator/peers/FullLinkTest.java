package dev.forkline.coordinator.peers;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.transport.Link;
import dev.forkline.transport.Peer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullLinkTest {
  record Text(String text) {}

  private final List<Frame> sent = new ArrayList<>();
  private long waiting;

  @Test
  void aPeerThatTakesNothingGetsOnlySmallAnswersAndThoseToChanges() {
    var conversation = new Conversation(new Stalled());
    var state = new Text("x".repeat(30_000));

    conversation.answer(1, false, completedFuture(state));
    waiting = Runtime.getRuntime().maxMemory() / 16;
    conversation.answer(2, false, completedFuture(state));
    conversation.answer(3, false, completedFuture(new Text("small")));
    conversation.answer(4, true, completedFuture(state));

    assertThat(sent)
        .hasExactlyElementsOfTypes(
            Frame.Answer.class, Frame.Failure.class, Frame.Answer.class, Frame.Answer.class);
  }

  private final class Stalled implements Link {
    @Override
    public Peer peer() {
      throw new AssertionError("only a large frame needs it");
    }

    @Override
    public void send(byte[] message) {
      sent.add(Codec.decode(message, Frame.class));
    }

    @Override
    public void sendWithNext(byte[] message) {
      send(message);
    }

    @Override
    public long waitingBytes() {
      return waiting;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
