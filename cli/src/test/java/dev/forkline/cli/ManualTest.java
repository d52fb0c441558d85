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

/** Someone who has only the release archive can follow every link of the manual. */
class ManualTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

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
