package dev.forkline.coordinator.membership;

import dev.forkline.replication.GroupName;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Host;
import dev.forkline.replication.Log;
import dev.forkline.replication.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A host whose replicas say what a test wants, and which notes what it is told to do. */
final class NotingHost implements Host {
  final List<String> notes = new CopyOnWriteArrayList<>();
  private final List<Log> logs = new ArrayList<>();

  void hold(GroupStatus status) {
    logs.add(new NotingLog(status, notes));
  }

  @Override
  public boolean removeIf(int group, Supplier<List<Member>> proof) {
    notes.add("stop " + group);
    boolean left = !proof.get().isEmpty();
    notes.add((left ? "delete " : "start ") + group);
    return left;
  }

  @Override
  public List<Log> logs() {
    return logs;
  }

  @Override
  public @Nullable Log log(int group) {
    return logs.stream().filter(log -> log.group() == group).findAny().orElse(null);
  }

  @Override
  public void found(GroupName name, List<Member> members) {}

  @Override
  public void supersede(GroupName name) {}

  @Override
  public void setAddress(Member member) {}

  @Override
  public long syncMillis() {
    return 0;
  }

  @Override
  public void handOff() {}

  @Override
  public void close() {}

  /** Nothing that it begins ever ends. */
  private record NotingLog(GroupStatus status, List<String> notes) implements Log {
    private <T> CompletableFuture<T> begin(String note) {
      notes.add(note);
      return new CompletableFuture<>();
    }

    @Override
    public void erase() {}

    @Override
    public int group() {
      return status.group();
    }

    @Override
    public CompletableFuture<Long> append(long term, byte[] entry) {
      return begin("append");
    }

    @Override
    public CompletableFuture<Void> confirmLead(long term) {
      return begin("confirm");
    }

    @Override
    public void resign(long term) {
      notes.add("resign");
    }

    @Override
    public void renewTerm(long term) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void skipTerms(long term, long through) {
      notes.add("skip from " + term + " past " + through);
    }

    @Override
    public void fail(Throwable cause) {
      notes.add("fail");
    }

    @Override
    public void standAgainst(String leader) {
      notes.add("stand against " + leader);
    }

    @Override
    public void overthrow(String leader) {
      notes.add("overthrow " + leader);
    }

    @Override
    public CompletableFuture<Void> transferLeadership(String nodeId) {
      return begin("hand over to " + nodeId);
    }

    @Override
    public CompletableFuture<Void> changeMembers(List<Member> members) {
      return begin("change to " + members.stream().map(Member::id).sorted().toList());
    }

    @Override
    public CompletableFuture<Boolean> goOnAlone() {
      return CompletableFuture.completedFuture(false);
    }

    @Override
    public CompletableFuture<Void> forceResume() {
      return begin("resume");
    }
  }
}
