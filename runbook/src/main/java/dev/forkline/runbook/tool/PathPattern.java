package dev.forkline.runbook.tool;

import dev.forkline.runbook.Destination;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.expression.Template;
import java.util.List;
import java.util.stream.IntStream;

/** The paths to which a tool's first request can go, whatever its arguments. */
public record PathPattern(Destination server, List<String> segments) {
  /** No path holds it. */
  private static final String PLACEHOLDER = "\n";

  public static PathPattern of(Tool tool) {
    Template.Text more = tool.endpoint().path();
    String path =
        tool.url().getRawPath() + (more == null ? "" : String.join(PLACEHOLDER, more.pieces()));
    return new PathPattern(Destination.of(tool.url()), List.of(("/" + path).split("/+")));
  }

  public boolean overlaps(PathPattern other) {
    return server.equals(other.server)
        && segments.size() == other.segments.size()
        && IntStream.range(0, segments.size())
            .allMatch(at -> mayBeEqual(segments.get(at), other.segments.get(at)));
  }

  private static boolean mayBeEqual(String segment, String other) {
    return segment.equals(other) || segment.contains(PLACEHOLDER) || other.contains(PLACEHOLDER);
  }
}
