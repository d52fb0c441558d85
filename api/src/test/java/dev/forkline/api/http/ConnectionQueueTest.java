package dev.forkline.api.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionQueueTest {
  private final List<EmbeddedChannel> clients = new ArrayList<>();
  private long room = 100;
  private final EmbeddedChannel listener = new EmbeddedChannel(new ConnectionQueue(() -> room));

  @Test
  void eachTurnOfALoopLetsInTheNewestThatWaits() {
    connect(7);
    assertThat(letIn()).containsExactly(0, 1, 2, 3);

    takeTurn(0);
    assertThat(letIn()).containsExactly(0, 1, 2, 3, 6);

    takeTurn(6);
    takeTurn(1);
    assertThat(letIn()).containsExactly(0, 1, 2, 3, 6, 5, 4);
  }

  @Test
  void withNoRoomLeftTheOldestThatWaitsIsClosed() {
    connect(4);
    room = 2;
    connect(3);

    assertThat(clients.stream().map(Channel::isOpen))
        .containsExactly(true, true, true, true, false, true, true);
  }

  @Test
  void aServerThatStopsClosesThoseThatWait() {
    connect(6);
    listener.close();

    assertThat(clients.subList(4, 6)).noneMatch(Channel::isOpen);
  }

  @Test
  void anOverdueConnectionEntersOutOfTurnAndIsServedIfItsClientIsThere() {
    listener.freezeTime();
    connect(6);
    listener.advanceTimeBy(ConnectionQueue.OVERDUE_MILLIS - 1, MILLISECONDS);
    connect(1);
    listener.advanceTimeBy(1, MILLISECONDS);
    listener.runPendingTasks();
    assertThat(letIn()).containsExactly(0, 1, 2, 3, 4, 5);

    clients.get(4).pipeline().fireChannelRead("hello");
    clients.get(4).unsafe().close(clients.get(4).voidPromise());
    clients.get(5).pipeline().fireChannelRead("hello");
    takeTurn(4);
    takeTurn(5);
    assertThat(clients.get(4).inboundMessages()).isEmpty();
    assertThat(clients.get(5).inboundMessages()).containsExactly("hello");
  }

  private void connect(int count) {
    for (int i = 0; i < count; i++) {
      clients.add(new EmbeddedChannel());
      listener.writeInbound(clients.getLast());
    }
  }

  private void takeTurn(int client) {
    clients.get(client).runPendingTasks();
    listener.runPendingTasks();
  }

  private List<Integer> letIn() {
    return listener.inboundMessages().stream().map(clients::indexOf).toList();
  }
}
