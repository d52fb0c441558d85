package dev.forkline.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour, and is expected to fail because of an open bug.
 *
 * <p>A failed assertion counts as skipped. Any other exception fails the test, since it proves
 * nothing. So does a pass, so that the mark goes with its bug.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's id in docs/known-issues.md. */
  String value();

  /** Whether the bug is a race, which a run may miss. */
  boolean race() default false;
}
