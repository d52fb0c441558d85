package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.cli.terminal.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No definition or test under a directory is passed over in silence. */
class FoldersTest {
  private static final String RUNBOOK =
      "{kind: runbook, name: %s, steps: [{id: done, end: completed, output: 1}]}";

  @TempDir Path root;
  private Path books;

  @BeforeEach
  void writeOneRunbook() throws IOException {
    books = write("books/good.yaml", RUNBOOK.formatted("good"));
  }

  @Test
  void anEndingInCapitalsIsRead() throws IOException {
    write("books/payments.YAML", "kind: runbook");

    assertThat(forkline("validate", books).exits(Exit.REFUSED).err()).contains("payments.YAML:1");
  }

  @ParameterizedTest
  @CsvSource({
    "payments/eu/refund.yaml, payments is left out: it is a folder",
    "payments.yaml.txt, payments.yaml.txt is left out",
    "load_test.yaml, load_test.yaml is left out"
  })
  void whatIsNotReadIsNamed(String file, String note) throws IOException {
    write("books/" + file, RUNBOOK.formatted("other"));

    assertThat(forkline("validate", books).exits(Exit.OK).err()).contains(note);
  }

  @Test
  void aDefinitionUnderATestsNameIsNamedEvenIfItIsNotValidAlone() throws IOException {
    write("books/load_test.yaml", "{kind: runbook, name: load, steps: [{id: a, include: good}]}");

    assertThat(forkline("validate", books).exits(Exit.OK).err())
        .contains("load_test.yaml is left out");
  }

  @Test
  void withRAnEmptyFolderIsNamedSinceItMayBeASubmodule() throws IOException {
    Files.createDirectories(books.resolve("teams/shared"));

    assertThat(forkline("validate", "-R", books).exits(Exit.OK).err())
        .contains("shared is left out: it is empty");
  }

  @Test
  void nothingIsSaidOfTestsOrOfAFolderThatIsGivenToo() throws IOException {
    write("books/tests/good.test.yaml", test(1));
    write("books/good.test.yaml", test(1));
    write("books/.git/config.json", "{}");
    write("books/README.md", "");
    Path more = write("books/more/a.yaml", RUNBOOK.formatted("other"));

    assertThat(forkline("validate", books, more).exits(Exit.OK).err()).doesNotContain("left out");
  }

  @Test
  void withRABrokenFileInAnyFolderFailsButHiddenOnesAreNotRead() throws IOException {
    write("books/.github/workflows/ci.yaml", "on: push");
    Path deep = write("books/teams/cart/eu/refund.yaml", RUNBOOK.formatted("refund"));
    Files.createSymbolicLink(deep.resolve("back"), books);

    assertThat(forkline("validate", "-R", books, deep).exits(Exit.OK).out())
        .isEqualToIgnoringNewLines("runbook good is validrunbook refund is valid");

    write("books/teams/cart/eu/broken.yml", "kind: runbook");
    assertThat(forkline("validate", "-R", books).exits(Exit.REFUSED).err())
        .contains("broken.yml:1");
  }

  @Test
  void aTestIsFoundThroughALinkAndRunsOnce() throws IOException {
    write("books/good.TEST.yaml", test(1));
    Path elsewhere = write("elsewhere/refund.test.yaml", test(2));
    Files.createSymbolicLink(books.resolve("payments"), elsewhere);
    Files.createSymbolicLink(elsewhere.resolve("back"), books);

    assertThat(forkline("test", books).exits(Exit.REFUSED).out()).contains("1 passed, 1 failed");
  }

  private String test(int output) {
    return "{runbook: good, definitions: ['%s'], tests: [{name: a, expect: {output: %d}}]}"
        .formatted(books.resolve("good.yaml"), output);
  }

  /** Returns its folder. */
  private Path write(String name, String text) throws IOException {
    Path file = root.resolve(name);
    Path folder = Files.createDirectories(requireNonNull(file.getParent()));
    Files.writeString(file, text);
    return folder;
  }
}
