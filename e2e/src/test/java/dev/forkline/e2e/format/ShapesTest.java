package dev.forkline.e2e.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds today's records to those of each format that has a fixture. A failure means that something
 * new lacks its {@code @Since}, or that a stored name has gone. A renamed class may be renamed in
 * the lists, unless it is a member of a sealed interface, whose name is stored.
 */
class ShapesTest {
  static List<Fixture> fixtures() throws IOException {
    return Fixture.all();
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void whatIsStoredKeepsEveryNameAndMarksEachNewOne(Fixture fixture) throws IOException {
    assertThat(new Shapes(fixture.format(), Shapes.stored()).names())
        .hasSameElementsAs(released(fixture, "stored"));
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void whatAnOlderNodeHearsMarksEachNewName(Fixture fixture) throws Exception {
    List<String> known = released(fixture, "sent");

    assertThat(known).containsAll(new Shapes(fixture.format(), heardBy(fixture)).names());
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void anAddedComponentCanBeLeftOut(Fixture fixture) throws Exception {
    List<Class<?>> all = heardBy(fixture);
    all.addAll(Shapes.stored());

    assertThat(new Shapes(fixture.format(), all).added())
        .matches(added -> !added.isEmpty() || fixture.format() >= Formats.THIRD)
        .allMatch(component -> component.getAnnotatedType().isAnnotationPresent(Nullable.class));
  }

  /** The last release's layouts hold those of all before it. */
  @Test
  void releasedComponentsKeepTheirOrderAndNewOnesComeLast() throws Exception {
    Fixture last = Fixture.all().getLast();
    List<Class<?>> all = heardBy(last);
    all.addAll(Shapes.stored());

    assertThat(new Shapes(last.format(), all).layouts()).isSubsetOf(released(last, "layouts"));
  }

  /** An older node drops a topic, and fails a question, whose name it does not know. */
  private static List<Class<?>> heardBy(Fixture fixture) throws Exception {
    var sent = Shapes.sent();
    sent.keySet().retainAll(released(fixture, "carriers"));
    var roots = new ArrayList<Class<?>>();
    sent.values().forEach(roots::addAll);
    return roots;
  }

  private static List<String> released(Fixture fixture, String list) throws IOException {
    return Files.readAllLines(fixture.list(list));
  }
}
