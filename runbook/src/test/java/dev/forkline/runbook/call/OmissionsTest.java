package dev.forkline.runbook.call;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.tool;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.tool.Tool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write leaves without a parameter or a header only if its tool says that it may. */
class OmissionsTest {
  private static final Json ARGS =
      json("{'empty':{},'none':null,'all':true,'filter':{'app':null},'names':['a',null]}");

  private static final Json EMPTIES =
      json("{'text':'','blank':' ','list':[],'texts':[''],'all':true,'filter':{'app':''}}");

  private static Tool of(String effect, String fields) {
    return tool("url: http://h\neffect: " + effect + "\n" + fields);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "query: {app: '${{ args.none }}'}",
        "form: {app: '${{ args.none }}', other: '${{ args.?none }}'}",
        "query: {app: '${{ args.filter.app }}'}",
        "query: {app: '${{ args.all ? args.none : null }}'}",
        "query: {app: '${{ args.?absent.orValue(args.none) }}'}",
        "query: {name: '${{ args.names }}'}",
        "query: {name: [a, '${{ args.none }}']}",
        "query: ${{ args.filter }}",
        "query: ${{ args.?filter.orValue({}) }}",
        "query: \"${{ {'app': args.none} }}\"",
        "query: {app: '${{ args.?none.orValue(1) }}'}",
        "query: {app: '${{ args.?none.or(args.?all) }}'}",
        "query: {app: \"${{ regex.extract('a', 'b') }}\"}",
        "query: {app: \"${{ json.decode('null') }}\"}",
        "query: {app: '${{ args.names.slice(0, 0).first() }}'}",
        "query: \"${{ {'app': [].first(), 'b': 1} }}\"",
        "headers: {If-Match: '${{ [].first() }}'}",
        "headers: {If-Match: '${{ args.none }}'}"
      })
  void aNullFromTheArgumentsStopsAWriteButNoReadOrNotice(String fields) throws RequestException {
    Tool write = of("write", fields);

    for (Dialect dialect : new Dialect[] {Dialect.ORIGINAL, Dialect.REVISED}) {
      assertThatThrownBy(() -> RequestBuilder.build(write, dialect, ARGS, "k", _ -> null))
          .hasMessageContaining("has a null");
    }
    ToolRequest read =
        RequestBuilder.build(of("read", fields), Dialect.REVISED, ARGS, null, _ -> null);
    assertThat(RequestBuilder.ofNotice(write, Dialect.REVISED, ARGS, "k", _ -> null).target())
        .isEqualTo(read.target())
        .doesNotContain("app");
    Tool delete = of("write", "method: DELETE\n" + fields);
    assertThatThrownBy(() -> RequestBuilder.ofNotice(delete, Dialect.REVISED, ARGS, "k", _ -> null))
        .hasMessageContaining("has a null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "query: {app: '${{ args.?none }}'}",
        "query: {app: '${{ args.filter.?app }}'}",
        "query: {app: null}",
        "query: {app: '${{ args.?absent.optMap(it, it + 1) }}'}",
        "query: {app: '${{ args.?absent.or(args.?none) }}'}",
        "query: {app: '${{ optional.ofNonZeroValue(0) }}'}",
        "query: {app: '${{ [].first().orValue(null) }}'}",
        "query: ${{ args.?absent.orValue({}) }}",
        "query: \"${{ {?'app': args.?absent} }}\"",
        "query: {app: '${{ args.?absent.orValue(null) }}'}",
        "query: {app: '${{ args.all ? null : args.none }}'}",
        "query: {app: '${{ args.none != null ? args.none : null }}'}",
        "query: \"${{ {'app': args.?none} }}\"",
        "headers: {If-Match: '${{ args.?none }}'}"
      })
  void oneThatTheToolAllowsForIsLeftOut(String fields) throws RequestException {
    ToolRequest sent =
        RequestBuilder.build(of("write", fields), Dialect.REVISED, ARGS, "k", _ -> null);

    assertThat(sent.target()).isEqualTo("/");
    assertThat(sent.headers()).doesNotContainKey("If-Match");
  }

  @Test
  void aQueryThatTheArgumentsLeaveEmptyStopsAWrite() {
    Tool write = of("write", "query: ${{ args.empty }}");

    assertThatThrownBy(() -> RequestBuilder.build(write, Dialect.REVISED, ARGS, "k", _ -> null))
        .hasMessageContaining("is empty");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{app: '${{ args.text }}'}",
        "{app: '${{ args.blank }}'}",
        "{app: '${{ args.?text }}'}",
        "{app: '${{ args.texts }}'}",
        "{app: [a, '${{ args.text }}']}",
        "{app: '${{ args.text }}${{ args.text }}'}",
        "{app: \"${{ args.list.join(',') }}\"}",
        "{app: \"${{ ['a'].filter(it, !args.all).join(',') }}\"}",
        "{app: \"${{ args.all ? args.list.join(',') : '' }}\"}",
        "{app: \"${{ args.?text.orValue('') }}\"}",
        "{app: \"${{ args.all ? args.texts.filter(it, it == 'a').join(',') : '' }}\"}",
        "{app: \"${{ regex.extract('a', 'b').orValue('') }}\"}",
        "${{ args.filter }}",
        "\"${{ {'app': args.text, 'force': ''} }}\""
      })
  void emptyTextFromTheArgumentsStopsOnlyADelete(String query) throws RequestException {
    Tool delete = of("write", "method: DELETE\nquery: " + query);
    Tool post = of("write", "query: " + query);

    assertThatThrownBy(() -> RequestBuilder.build(delete, Dialect.REVISED, EMPTIES, "k", _ -> null))
        .hasMessageContaining("\"app\" in \"query\" is empty");
    assertThat(RequestBuilder.build(post, Dialect.REVISED, EMPTIES, "k", _ -> null).target())
        .contains("app=");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{app: ''}",
        "{app: \"${{ has(args.absent) ? args.absent.join(',') : '' }}\"}",
        "{app: \"${{ args.?absent.orValue('') }}\"}",
        "{app: \"${{ args.all ? '' : args.text }}\"}",
        "\"${{ {'app': args.all ? '' : args.text} }}\""
      })
  void emptyTextThatTheToolWroteIsSent(String query) throws RequestException {
    Tool delete = of("write", "method: DELETE\nquery: " + query);

    assertThat(RequestBuilder.build(delete, Dialect.REVISED, EMPTIES, "k", _ -> null).target())
        .isEqualTo("/?app=");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"form: {app: '${{ args.text }}'}", "headers: {If-Match: '${{ args.text }}'}"})
  void aDeleteLosesNoFilterOfItsFormNorAnyCondition(String field) {
    Tool delete = of("write", "method: DELETE\n" + field);

    assertThatThrownBy(() -> RequestBuilder.build(delete, Dialect.REVISED, EMPTIES, "k", _ -> null))
        .hasMessageContaining("is empty");
  }
}
