package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelOverloadDecl;
import dev.cel.common.types.ListType;
import dev.cel.common.types.SimpleType;
import dev.cel.runtime.CelFunctionBinding;
import dev.forkline.runbook.json.TreePacker;
import java.util.Set;

/**
 * {@code regex.extractAll}, paid for as it reads.
 *
 * <p>One search is linear, but a pattern such as {@code a*b|a} reads to the end of the text for
 * each match. The {@link WorkCosts} cannot foresee that, and the library's function cannot be
 * stopped.
 */
final class ExtractAll {
  private static final String NAME = "regex.extractAll";
  private static final String OVERLOAD = "regex_extractAll_metered";

  /** The tariff has paid for these. A search looks a little ahead, and reads a group twice. */
  private static final int PREPAID_PASSES = 4;

  private ExtractAll() {}

  static CelFunctionDecl declaration() {
    return CelFunctionDecl.newFunctionDeclaration(
        NAME,
        CelOverloadDecl.newGlobalOverload(
            OVERLOAD, ListType.create(SimpleType.STRING), SimpleType.STRING, SimpleType.STRING));
  }

  static Set<CelFunctionBinding> bindings() {
    return CelFunctionBinding.fromOverloads(
        NAME, CelFunctionBinding.from(OVERLOAD, String.class, String.class, ExtractAll::apply));
  }

  private static Object apply(String text, String regex) {
    return Values.toCel(TreePacker.list(found -> search(text, regex, found)));
  }

  private static void search(String text, String regex, ArrayNode found) {
    Pattern pattern = compile(regex);
    int group = pattern.groupCount();
    if (group > 1) {
      throw new ExpressionException("its regular expression has more than one capturing group");
    }
    Matcher next = pattern.matcher(new MeteredText(text, Regexes.instructions(regex)));
    while (next.find()) {
      String match = next.group(group);
      if (match != null) {
        found.add(match);
        Budget.CURRENT.get().foresee((long) WorkCosts.ELEMENT * found.size());
      }
    }
  }

  private static Pattern compile(String regex) {
    try {
      return Pattern.compile(regex);
    } catch (PatternSyntaxException e) {
      throw new ExpressionException(String.valueOf(e.getMessage()));
    }
  }

  private static final class MeteredText implements CharSequence {
    private final Budget budget = Budget.CURRENT.get();
    private final String text;
    private final long pricePerRead;
    private long prepaidReads;

    MeteredText(String text, long pricePerRead) {
      this.text = text;
      this.pricePerRead = pricePerRead;
      prepaidReads = (long) PREPAID_PASSES * text.length();
    }

    @Override
    public char charAt(int index) {
      if (--prepaidReads < 0) {
        budget.spendOnSearch(pricePerRead);
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
