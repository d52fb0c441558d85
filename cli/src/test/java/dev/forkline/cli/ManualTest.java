package dev.forkline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Someone who has only the release archive can follow every link and command of the manual. */
class ManualTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

  /** Where a command can begin: in a span or a line of code, after a path, or in a shell's list. */
  private static final Pattern COMMAND =
      Pattern.compile("(?m)(?:^ *|`|bin/|\\(|; |&& | -- )forkline ([a-z][^`#|;)>\n]*)");

  private record Link(Path page, Path target, String anchor) {}

  @Test
  void everyLinkStaysInTheArchive() throws IOException {
    List<Path> shipped = shipped();

    assertThat(links()).isNotEmpty().filteredOn(link -> !shipped.contains(link.target())).isEmpty();
  }

  @Test
  void everyAnchorNamesAHeading() throws IOException {
    assertThat(links())
        .filteredOn(link -> !link.anchor().isEmpty())
        .isNotEmpty()
        .filteredOn(link -> !anchors(link.target()).contains(link.anchor()))
        .isEmpty();
  }

  @Test
  void theIndexLeadsToEveryPage() throws IOException {
    Path index = ROOT.resolve("docs/README.md");

    assertThat(pages().filter(page -> page.startsWith(index.getParent()) && !page.equals(index)))
        .isNotEmpty()
        .isSubsetOf(linksOf(index).map(Link::target).toList());
  }

  @Test
  void everyCommandAndOptionExists() throws IOException {
    CommandLine root = Forkline.commandLine();
    var commands = new ArrayList<String>();
    // The changelog also tells of commands as they were.
    for (Path page : pages().filter(page -> !page.endsWith("CHANGELOG.md")).toList()) {
      COMMAND.matcher(Files.readString(page)).results().forEach(it -> commands.add(it.group(1)));
    }

    assertThat(commands).hasSizeGreaterThan(100).filteredOn(it -> !exists(root, it)).isEmpty();
  }

  private static boolean exists(CommandLine root, String line) {
    CommandLine command = root;
    for (String word : line.split(" +", -1)) {
      if (word.matches("--?[a-zA-Z][\\w-]*") && command.getCommandSpec().findOption(word) == null) {
        return false;
      }
      command = command.getSubcommands().getOrDefault(word, command);
    }
    return command.getParent() != null;
  }

  private static List<Path> shipped() throws IOException {
    String copied = find("cp -R (.*) \"", ROOT.resolve("bin/release")).findFirst().orElseThrow();
    var shipped = new ArrayList<Path>();
    for (String name : copied.split(" ", -1)) {
      try (Stream<Path> files = Files.walk(ROOT.resolve(name))) {
        files.forEach(shipped::add);
      }
    }
    return shipped;
  }

  private static Stream<Path> pages() throws IOException {
    return shipped().stream()
        .filter(file -> file.toString().endsWith(".md"))
        .filter(file -> !file.startsWith(ROOT.resolve("journal")));
  }

  private static List<Link> links() throws IOException {
    return pages().flatMap(ManualTest::linksOf).toList();
  }

  private static Stream<Link> linksOf(Path page) {
    return find("]\\(([^):\\s]+)\\)", page)
        .map(link -> (link + "#").split("#", -1))
        .map(
            parts ->
                new Link(
                    page,
                    parts[0].isEmpty() ? page : page.resolveSibling(parts[0]).normalize(),
                    parts[1]));
  }

  private static List<String> anchors(Path page) {
    return find("(?m)^#+ (.*)", page)
        .map(title -> title.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  /** The first group of each match, outside blocks of code. */
  private static Stream<String> find(String pattern, Path file) {
    try {
      String text = Files.readString(file).replaceAll("(?s)```.*?```", "");
      return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
