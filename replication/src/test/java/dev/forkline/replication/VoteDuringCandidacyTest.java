package dev.forkline.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.disk.GroupDir;
import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.ratis.Owner;
import dev.forkline.replication.wire.Message;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A replica "a" wins its pre-vote just as it gives its vote to a rival. The test plays the peers.
 */
class VoteDuringCandidacyTest {
  private final CompletableFuture<RequestVoteRequestProto> preVote = new CompletableFuture<>();
  private final CompletableFuture<Boolean> preVoteGranted = new CompletableFuture<>();
  @TempDir Path data;

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void itsOwnVoteIsNotWrittenOverTheOneThatItGives() throws Exception {
    var dir = new GroupDir(data, 0);
    dir.found(List.of(member("a"), member("b"), member("c")), null);
    try (var engine = new Engine(config(), dir, dir.open(), peers(), false)) {
      var rival = preVote.get().toBuilder().setPreVote(false).setCandidateTerm(1);
      // A new member's call, since Ratis's own answer would wait for the election's thread.
      rival.getCandidateLastEntryBuilder().setTerm(1).setIndex(5);
      rival.getServerRequestBuilder().setRequestorId(id("d")).setReplyId(id("a"));
      var division = (RaftServer.Division) field(engine, "division");
      Thread thread;

      synchronized (division) { // As while the rival's call is being decided.
        thread = (Thread) field(election(division), "daemon");
        preVoteGranted.complete(true);
        while (engine.term() == 0 && !waitsForTheDivision(thread)) {
          Thread.sleep(1);
        }
        assertThat(engine.term()).as("its term, while another holds the lock").isZero();
        assertThat(engine.onVote(rival.build()).granted()).isTrue();
      }
      thread.join();

      Path file = dir.logRoot().resolve(dir.uuid() + "/current/raft-meta");
      assertThat(Files.readAllLines(file)).contains("term=1", "votedFor=d");
    }
  }

  private static boolean waitsForTheDivision(Thread thread) {
    var info = ManagementFactory.getThreadMXBean().getThreadInfo(thread.threadId());
    return info.getLockOwnerId() == Thread.currentThread().threadId();
  }

  /** They grant pre-votes once the test lets them, but only for the first term. */
  private Message.Ballot answer(RequestVoteRequestProto request) throws Exception {
    preVote.complete(request);
    long term = request.getCandidateTerm();
    return new Message.Ballot(preVoteGranted.get() && term == 0, term, 1);
  }

  private Owner peers() {
    return (Owner)
        Proxy.newProxyInstance(
            Owner.class.getClassLoader(),
            new Class<?>[] {Owner.class},
            (_, method, args) ->
                switch (method.getName()) {
                  case "askForVote" -> answer((RequestVoteRequestProto) args[1]);
                  case "syncMillis", "answerMillis" -> 0L;
                  case "maxReplayBytes" -> Long.MAX_VALUE;
                  default -> null;
                });
  }

  private HostConfig config() {
    var tuning = new HostConfig.Tuning(150, 1 << 20, 1 << 20);
    var address = new InetSocketAddress(0);
    return new HostConfig(
        "a", address, data, "unused", () -> "test", null, Witnesses.NONE, () -> 3, tuning);
  }

  private static Object election(RaftServer.Division division) throws Exception {
    return requireNonNull(
        ((AtomicReference<?>) field(field(division, "role"), "leaderElection")).get());
  }

  private static Object field(Object holder, String name) throws ReflectiveOperationException {
    Field field = holder.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(holder);
  }

  private static Member member(String id) {
    return new Member(id, "127.0.0.1:1");
  }

  private static ByteString id(String node) {
    return ByteString.copyFromUtf8(node);
  }
}
