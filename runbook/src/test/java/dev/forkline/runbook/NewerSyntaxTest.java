package dev.forkline.runbook;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NewerSyntaxTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      {'effect': 'read', 'novel': 1} -> novel
      {'pages': {'max': 2, 'novel': 1}} -> novel
      {'job': {'id': 'body.id', 'poll': {'path': '/', 'novel': 1}}} -> novel
      {'replies': 'novel'} -> replies
      {'steps': [], 'inputs': {'n': {'type': 'integer', 'default': 2.0}}} -> inputs
      {'steps': [], 'prepare': 'novel'} -> prepare
      {'steps': [{'id': 'a'}, {'approval': {'novel': 1}}]} -> novel
      {'replies': 'text', 'body': {'novel': 1}, 'job': {'poll': {'query': {'novel': 1}}}} -> ``
      {'steps': [{'args': {'novel': 1}}], 'prepare': true, 'inputs': {'novel': 'string'}} -> ``
      """)
  void anUnknownFieldIsNewerButAnAuthorsOwnNameIsNot(String definition, String newer) {
    assertThat(NewerSyntax.in(Json.parse(definition.replace('\'', '"'))).orElse(""))
        .isEqualTo(newer);
  }
}
