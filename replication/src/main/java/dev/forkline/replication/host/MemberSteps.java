package dev.forkline.replication.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.replication.Member;
import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.recovery.MemberChange;
import dev.forkline.replication.recovery.Standing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;

/**
 * Takes a leader's steps from one set of members to the next. A step that is logged and cannot
 * commit leaves the group unable to elect anyone, and voids its farewells. So each is logged only
 * when enough members have just answered, and have not said that they are about to stop.
 */
final class MemberSteps {
  private static final long LOOK_MILLIS = 20;
  private static final long ADMIT_MILLIS = 5_000;
  private static final long CALL_OFF_MILLIS = 5_000;

  private final TrustFilter trustFilter;
  private final Engine engine;
  private final Map<String, Long> stoppingIncarnations = new HashMap<>();
  private final Semaphore changing = new Semaphore(1);
  private final AtomicReference<Set<Member>> wanted = new AtomicReference<>(Set.of());
  private volatile Set<Member> aim = Set.of();
  private int open;

  MemberSteps(TrustFilter trustFilter, Engine engine) {
    this.trustFilter = trustFilter;
    this.engine = engine;
  }

  /** No later step counts on this replica. Returns false while an earlier one may. */
  synchronized boolean spare(Standing leaver) {
    stoppingIncarnations.put(leaver.id(), leaver.incarnation());
    return open == 0;
  }

  /** A leader that has only just been elected has not heard from its followers, so it asks them. */
  List<Member> silentAmong(List<Member> members) throws InterruptedException {
    var silent = new ArrayList<>(members);
    trustFilter
        .ask(members)
        .forEach(answer -> silent.removeIf(member -> member.id().equals(answer.id())));
    return silent;
  }

  /**
   * Begins a change, which calls off any other. An earlier one that went on by itself could undo
   * this one after it had been reported as done.
   */
  Open aimAt(List<Member> members) throws IOException, InterruptedException {
    Set<Member> next = Set.copyOf(members);
    boolean isRepeat = next.equals(wanted.getAndSet(next));
    if (!changing.tryAcquire(isRepeat ? 0 : CALL_OFF_MILLIS, MILLISECONDS)) {
      throw new IOException("the members are being changed");
    }
    aim = next;
    return changing::release;
  }

  /** A step of the change that was begun. The two differ by one member. */
  void take(List<Member> from, List<Member> to)
      throws IOException, InterruptedException, ExecutionException {
    List<Member> joining = MemberChange.lacking(from, to);
    if (joining.isEmpty()) {
      try (var _ = begin(from, to)) {
        engine.setMembers(from, to).get();
      }
      return;
    }
    begin(from, to).close(); // Catching up is dear, and may take so long that all are asked again.
    CompletableFuture<?> step = engine.setMembers(from, to);
    try {
      while (!step.isDone() && !engine.newcomerHasCaughtUp()) {
        // Until Ratis has begun to call the newcomer, there is nothing to give up.
        if (engine.hasNewcomer()) {
          checkIsWanted();
        }
        MILLISECONDS.sleep(LOOK_MILLIS);
      }
      if (!step.isDone()) {
        try (var _ = begin(from, to)) {
          admit(step);
        }
      }
      step.get();
    } finally {
      engine.giveUpNewcomer();
    }
  }

  /**
   * Ratis waits without end for a newcomer that has fallen behind again and still answers.
   * Meanwhile no other change could begin, and no member could leave a farewell.
   */
  private void admit(CompletableFuture<?> step)
      throws IOException, InterruptedException, ExecutionException {
    engine.admitNewcomer();
    try {
      step.get(ADMIT_MILLIS, MILLISECONDS);
    } catch (TimeoutException e) {
      engine.giveUpNewcomer(); // This does nothing once the step is in the log.
      step.get();
    }
  }

  private void checkIsWanted() throws IOException {
    if (!aim.equals(wanted.get())) {
      throw new IOException("other members have been asked for since");
    }
  }

  interface Open extends AutoCloseable {
    @Override
    void close();
  }

  private Open begin(List<Member> from, List<Member> to) throws IOException, InterruptedException {
    List<Standing> answers = trustFilter.ask(from);
    checkIsWanted();
    synchronized (this) {
      Set<String> up =
          answers.stream()
              .filter(answer -> answer.whole() && !isStopping(answer))
              .map(Standing::id)
              .collect(Collectors.toSet());
      if (!MemberChange.canCommit(from, to, up)) {
        throw new IOException("too few members are ready for that, only " + up);
      }
      open++;
    }
    return this::end;
  }

  private synchronized void end() {
    open--;
  }

  private boolean isStopping(Standing member) {
    return Long.valueOf(member.incarnation()).equals(stoppingIncarnations.get(member.id()));
  }
}
