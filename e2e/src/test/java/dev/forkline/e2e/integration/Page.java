package dev.forkline.e2e.integration;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.regex.Pattern;

/** A page of the manual, or a part of one, whose blocks of code a test runs. */
record Page(String text) {
  static Page at(String path) throws IOException {
    return new Page(Files.readString(Machine.ROOT.resolve(path)));
  }

  /** What is under this heading, up to the next of any level. */
  Page section(String heading) {
    return new Page(text.split("(?m)^##+ " + heading + "$", -1)[1]).opening();
  }

  /** What comes before the first subheading. */
  Page opening() {
    return new Page(text.split("(?m)^##", -1)[0]);
  }

  String blocks(String language) {
    String code =
        Pattern.compile("(?ms)^```" + language + "\n(.*?)^```$")
            .matcher(text)
            .results()
            .map(block -> block.group(1))
            .collect(joining());
    assertThat(code).as("blocks of %s in:%n%s", language, text).isNotEmpty();
    return code;
  }
}
