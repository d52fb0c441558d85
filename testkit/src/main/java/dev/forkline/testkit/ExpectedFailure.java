package dev.forkline.testkit;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Turns the verdict of a {@link KnownBug}'s test round. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    judge(call.getExecutable().getAnnotation(KnownBug.class), test);
  }

  /** Each set of arguments is judged by itself. */
  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, call, context);
  }

  static void judge(KnownBug bug, Invocation<@Nullable Void> test) throws Throwable {
    try {
      test.proceed();
    } catch (AssertionError expected) {
      abort("Known bug %s: %s".formatted(bug.value(), expected.getMessage()));
    }
    if (!bug.race()) {
      fail("%s no longer shows. Remove @KnownBug, and its known issue.".formatted(bug.value()));
    }
  }
}
