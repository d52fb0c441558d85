package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.predictor.Predictor;
import dev.forkline.core.speculation.Drill.Sent;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailingPlannerTest {
  @ParameterizedTest
  @ValueSource(classes = {IllegalStateException.class, StackOverflowError.class})
  void itCostsOnlyItsWorkflowsGuesses(Class<? extends Throwable> kind) {
    var drill =
        new Drill(
                """
                steps:
                  - {id: a, tool: logs}
                  - {id: b, tool: logs, args: {of: "${{ steps.a.name }}"}}
                  - {id: tell, tool: chat}
                """)
            .answers("a", "{'name':'cart'}");
    var throwing =
        (Predictor)
            Proxy.newProxyInstance(
                Predictor.class.getClassLoader(),
                new Class<?>[] {Predictor.class},
                (_, _, _) -> {
                  throw kind.getConstructor().newInstance();
                });
    var reported = new ArrayList<Throwable>();
    drill.planner = new Speculator(drill, throwing, Tactics.ALL);
    drill.onPlannerBug = reported::add;

    assertThat(drill.run().calls()).extracting(Sent::step).containsExactly("a", "b", "tell");
    assertThat(reported).singleElement().isInstanceOf(kind);
  }
}
