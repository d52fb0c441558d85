package dev.forkline.e2e.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Holds today's records to those of the first release. A failure means that something new lacks its
 * {@code @Since}, or that a stored name has gone. A renamed class may be renamed in the lists,
 * unless it is a member of a sealed interface, whose name is stored.
 */
class ShapesTest {
  @Test
  void whatIsStoredKeepsEveryNameAndMarksEachNewOne() throws IOException {
    assertThat(new Shapes(Shapes.stored()).names()).hasSameElementsAs(released("stored.txt"));
  }

  @Test
  void whatAnOlderNodeHearsMarksEachNewName() throws Exception {
    List<String> known = released("sent.txt");

    assertThat(known).containsAll(new Shapes(heardByTheFirstRelease()).names());
  }

  @Test
  void anAddedComponentCanBeLeftOut() throws Exception {
    List<Class<?>> all = heardByTheFirstRelease();
    all.addAll(Shapes.stored());

    assertThat(new Shapes(all).added())
        .isNotEmpty()
        .allMatch(component -> component.getAnnotatedType().isAnnotationPresent(Nullable.class));
  }

  /** An older node drops a topic, and fails a question, whose name it does not know. */
  private static List<Class<?>> heardByTheFirstRelease() throws Exception {
    var sent = Shapes.sent();
    sent.keySet().retainAll(released("carriers.txt"));
    var roots = new ArrayList<Class<?>>();
    sent.values().forEach(roots::addAll);
    return roots;
  }

  private static List<String> released(String list) throws IOException {
    return Files.readAllLines(Fixture.ALL.resolve("1").resolve(list));
  }
}
