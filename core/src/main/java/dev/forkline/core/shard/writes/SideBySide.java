package dev.forkline.core.shard.writes;

import dev.forkline.core.state.Restore;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteAttempts.Decision;
import dev.forkline.runbook.Tool;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/**
 * Makes each move on three machines: the new one, the old one, and the new one on a state that has
 * been stored in format 5 and read again. Any difference in an answer or a state is an error.
 */
public final class SideBySide {
  public static final LongAdder MOVES = new LongAdder();

  private SideBySide() {}

  static WriteRules of(
      Tool tool, boolean resend, boolean check, Write.State state, long skew, Restore restore) {
    var fresh = new WriteMachine(tool, resend, check, state, skew, restore);
    var old = new FlagMachine(tool, resend, check, state, skew, restore);
    var migrated =
        new WriteMachine(tool, resend, check, state.with(state.revision(), null), skew, restore);
    return (WriteRules)
        Proxy.newProxyInstance(
            WriteRules.class.getClassLoader(),
            new Class<?>[] {WriteRules.class},
            (_, method, args) -> {
              var answers = new ArrayList<Object>();
              for (WriteRules machine : List.of(fresh, old, migrated)) {
                try {
                  answers.add(method.invoke(machine, args));
                } catch (InvocationTargetException e) {
                  answers.add(e.getCause());
                }
              }
              Object answer = answers.getFirst();
              for (Object other : answers.subList(1, 3)) {
                if (!Objects.equals(gist(answer), gist(other))) {
                  throw new AssertionError(
                      "the machines differ in "
                          + method.getName()
                          + Arrays.toString(args)
                          + " from "
                          + state
                          + ": "
                          + answers);
                }
              }
              if (answer instanceof Write.State next && !next.equals(state)) {
                MOVES.increment();
                if (!next.stage().isSettled()
                    && (old.mayFail() != next.tries().allow(Decision.FAIL)
                        || (next.stage() instanceof Write.Stage.Released
                            && old.isFirstToLeave() != next.tries().noEarlierHasLeft()))) {
                  throw new AssertionError(
                      "the driver's questions differ from " + state + ": " + answers);
                }
              }
              if (answer instanceof Throwable thrown) {
                throw thrown;
              }
              return answer;
            });
  }

  /** All of a state but its list, and what no code reads at that stage. */
  private static Object gist(Object answer) {
    if (!(answer instanceof Write.State it)) {
      return answer instanceof Throwable ? answer.getClass() : answer;
    }
    boolean readsFirst =
        it.stage() instanceof Write.Stage.Released
            || (it.stage() instanceof Write.Stage.Due due && Boolean.TRUE.equals(due.unsent()));
    return Arrays.asList(
        it.stage(),
        it.attempts(),
        it.senders(),
        it.halted(),
        it.detached(),
        it.firstAt(),
        it.resolved(),
        it.stage().isSettled() && !it.detached() ? null : it.clearedFor(),
        it.lastSentAt(),
        it.original(),
        it.digest(),
        it.unloggedSender(),
        readsFirst ? it.firstToLeave() : null,
        it.stage().isSettled()
            ? null
            : Arrays.asList(it.maybeApplied(), it.doubted(), it.answeredLate(), it.retryUntil()));
  }
}
