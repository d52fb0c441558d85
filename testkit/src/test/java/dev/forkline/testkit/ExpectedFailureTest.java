package dev.forkline.testkit;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  interface Marked {
    @KnownBug("B1")
    void steady();

    @KnownBug(value = "B2", race = true)
    void race();
  }

  @Test
  void aFailedAssertionSkipsTheTest() {
    assertThatThrownBy(() -> ExpectedFailure.judge(mark("steady"), () -> fail("paged twice")))
        .isInstanceOf(TestAbortedException.class)
        .hasMessage("Known bug B1: paged twice");
  }

  @Test
  void anotherExceptionStillFailsIt() {
    var broken = new IllegalStateException();

    assertThatThrownBy(
            () ->
                ExpectedFailure.judge(
                    mark("steady"),
                    () -> {
                      throw broken;
                    }))
        .isSameAs(broken);
  }

  @Test
  void aPassFailsItUnlessTheBugIsARace() {
    assertThatThrownBy(() -> ExpectedFailure.judge(mark("steady"), () -> null))
        .isInstanceOf(AssertionError.class);
    assertThatNoException().isThrownBy(() -> ExpectedFailure.judge(mark("race"), () -> null));
  }

  private static KnownBug mark(String method) throws NoSuchMethodException {
    return Marked.class.getMethod(method).getAnnotation(KnownBug.class);
  }
}
