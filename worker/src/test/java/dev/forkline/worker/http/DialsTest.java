package dev.forkline.worker.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DialsTest {
  private static final long TIMEOUT_MILLIS = 10_000;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Promise<Channel>> started = new ArrayList<>();
  private long now;
  private final Dials dials = new Dials(channel.eventLoop(), () -> now, TIMEOUT_MILLIS);

  @BeforeEach
  void freeze() {
    channel.freezeTime();
  }

  @Test
  void aSilentServerGetsFewDialsAndEveryOtherCallFailsInTime() {
    var asked = dial("silent", 1_000);
    assertThat(started).hasSize(Dials.FEW);
    dial("another", 1);
    assertThat(started).hasSize(Dials.FEW + 1);

    pass(TIMEOUT_MILLIS);
    assertThat(started).hasSizeLessThan(Dials.FEW + 1 + 41);
    assertThat(asked.stream().filter(each -> !each.isDone())).hasSize(started.size() - 1);
  }

  @Test
  void aDistantServerDoublesItsDialsWithEachRoundTrip() {
    var asked = dial("far", 31 * Dials.FEW);
    for (int trip = 0; trip < 5; trip++) {
      pass(100);
      answerAll();
    }
    assertThat(asked).allMatch(Future::isSuccess);
  }

  @Test
  void aServerThatFallsSilentLosesWhatItHadEarned() {
    dial("flaky", Dials.FEW);
    answerAll();
    pass(Dials.LATELY_MILLIS);
    started.clear();
    dial("flaky", 1_000);
    assertThat(started).hasSize(Dials.FEW);
  }

  @Test
  void aWriteGoesFirstAndSoonFindsAServerThatIsBack() {
    dial("down", 1_000);
    var write = dials.dial("down", true, this::connect);
    pass(Dials.PROBE_MILLIS);
    started.getLast().setSuccess(channel);
    channel.runPendingTasks();
    assertThat(write.isSuccess()).isTrue();
  }

  @Test
  void aCancelledDialIsNotMadeOrIsGivenUp() {
    var asked = dial("slow", Dials.FEW + 2);
    asked.get(Dials.FEW).cancel(false);
    answerAll();
    assertThat(started).hasSize(Dials.FEW + 1);
    asked.getLast().cancel(false);
    channel.runPendingTasks();
    assertThat(started.getLast().isCancelled()).isTrue();
  }

  private List<Future<Channel>> dial(String server, int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> dials.dial(server, false, this::connect))
        .toList();
  }

  private Future<Channel> connect() {
    started.add(channel.eventLoop().newPromise());
    return started.getLast();
  }

  private void answerAll() {
    List.copyOf(started).forEach(each -> each.trySuccess(channel));
    channel.runPendingTasks();
  }

  private void pass(long millis) {
    for (long end = now + millis; now < end; ) {
      now += 50;
      channel.advanceTimeBy(50, MILLISECONDS);
      channel.runPendingTasks();
    }
  }
}
