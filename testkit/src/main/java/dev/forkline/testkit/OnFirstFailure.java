package dev.forkline.testkit;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.LifecycleMethodExecutionExceptionHandler;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/**
 * Runs the program that the property {@code onFirstFailure} names, before the failed test's cluster
 * is taken down. {@code bin/test} has it dump the nodes' threads.
 */
public final class OnFirstFailure
    implements TestExecutionExceptionHandler, LifecycleMethodExecutionExceptionHandler {
  private static final AtomicBoolean FAILED = new AtomicBoolean();

  @Override
  public void handleTestExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw noted(failure);
  }

  @Override
  public void handleBeforeAllMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw noted(failure);
  }

  @Override
  public void handleBeforeEachMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw noted(failure);
  }

  private static Throwable noted(Throwable failure) {
    String program = System.getProperty("onFirstFailure");
    if (program != null && !(failure instanceof TestAbortedException) && !FAILED.getAndSet(true)) {
      try {
        new ProcessBuilder(program).inheritIO().start().onExit().join();
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    return failure;
  }
}
