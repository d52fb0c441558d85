package dev.forkline.api.workflows;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Postscript;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a state tells of the writes that no step waits for. A list is null if it would be empty. */
final class PostscriptViews {
  private PostscriptViews() {}

  record UndeliveredNotice(@Nullable String tool, Postscript.Fate status, String error) {}

  /**
   * @param write its place among the calls of its step
   */
  record LateResolution(String step, int write, StepView.Resolved resolved) {}

  static @Nullable List<UndeliveredNotice> notices(Reply.Found found) {
    return each(
        found,
        Postscript.Undelivered.class,
        it -> new UndeliveredNotice(it.tool(), it.status(), it.error()));
  }

  static @Nullable List<LateResolution> resolutions(Reply.Found found) {
    return each(
        found,
        Postscript.LateWord.class,
        it -> new LateResolution(it.step(), it.item(), StepView.Resolved.of(it.word())));
  }

  private static <P, V> @Nullable List<V> each(
      Reply.Found found, Class<P> kind, Function<P, V> view) {
    List<V> views =
        Stream.ofNullable(found.remarks().postscripts())
            .flatMap(List::stream)
            .filter(kind::isInstance)
            .map(kind::cast)
            .map(view)
            .toList();
    return views.isEmpty() ? null : views;
  }
}
