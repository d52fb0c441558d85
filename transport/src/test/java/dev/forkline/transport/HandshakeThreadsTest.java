package dev.forkline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class HandshakeThreadsTest {
  @Test
  void aBacklogIsServedNewestFirstAndWithoutThoseWhoHaveGivenUp() {
    var turns = new ArrayList<Runnable>();
    var threads = new HandshakeThreads(turns::add);
    var served = new ArrayList<String>();
    var impatient = new EmbeddedChannel();
    threads.of(impatient).execute(() -> served.add("gone"));
    threads.of(new EmbeddedChannel()).execute(() -> served.add("old"));
    threads.of(new EmbeddedChannel()).execute(() -> served.add("new"));

    impatient.close().syncUninterruptibly();
    turns.forEach(Runnable::run);

    assertThat(served).containsExactly("new", "old");
  }
}
