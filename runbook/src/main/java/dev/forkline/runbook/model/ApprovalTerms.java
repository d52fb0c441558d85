package dev.forkline.runbook.model;

import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.scope.Outline;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Who may decide an approval, and who is told of it. By default anyone with the role may, since
 * terms that nobody meets block the workflow, and a lone person on call is often its starter. Set
 * them where a write needs a second person, once people sign in. See journal/approvals.md.
 *
 * @param approvers groups; empty if anyone with the role may
 * @param notStarter whether whoever started or resumed any of the workflow's runs is barred
 * @param notice sent when it begins to wait
 */
public record ApprovalTerms(List<String> approvers, boolean notStarter, @Nullable Notice notice) {
  static final ApprovalTerms NONE = new ApprovalTerms(List.of(), false, null);

  static ApprovalTerms read(Field approval, Outline outline, int step, BitSet reads) {
    Field list = approval.get("approvers");
    List<String> groups = list.items().stream().map(ApprovalTerms::group).distinct().toList();
    if (list.node().isArray() && groups.isEmpty()) {
      list.reject("\"approvers\" is empty, so nobody could decide.", "Name a group, or remove it.");
    } else if (groups.size() > Limits.MAX_APPROVERS) {
      list.reject("there are over " + Limits.MAX_APPROVERS + " approvers.", "Name wider groups.");
    }
    Field flag = approval.get("not_starter");
    return new ApprovalTerms(
        groups,
        flag.expect(flag.node().isBoolean(), "true or false", "Write it without quotes.")
            && flag.node().booleanValue(),
        Notice.readOfApproval(approval.get("notify"), outline, step, reads));
  }

  private static String group(Field item) {
    String name = item.text();
    if (name != null && name.contains("${{")) {
      item.reject("approvers are fixed, so a ${{ }} is not filled in.", "Name the group itself.");
    } else if (name != null) {
      item.expect(
          Names.GROUP.matcher(name).matches(),
          "a group's name, of 1 to 256 characters and with no control character",
          "Write it as your sign-in provider does.");
    }
    return Objects.toString(name, "");
  }
}
