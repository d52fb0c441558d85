package dev.forkline.runbook.json;

import com.fasterxml.jackson.databind.JsonNode;

/** Measures a tree in roughly the bytes of its text. It takes about ten times that in memory. */
public final class TreeSize {
  static final int NODE = 8;

  private TreeSize() {}

  /** It stops counting as soon as it knows. */
  public static boolean isWithin(JsonNode tree, int size) {
    return roomAfter(tree, size) >= 0;
  }

  /** What is left of {@code room} after the tree; negative if it does not fit. */
  public static int roomAfter(JsonNode tree, int room) {
    int left = room - NODE - (tree.isTextual() ? tree.textValue().length() : 0);
    if (!tree.isContainerNode()) {
      return left;
    }
    for (var names = tree.fieldNames(); left >= 0 && names.hasNext(); ) {
      left -= names.next().length();
    }
    for (var children = tree.elements(); left >= 0 && children.hasNext(); ) {
      left = roomAfter(children.next(), left);
    }
    return left;
  }

  /** No text of the tree is shorter. */
  public static long leastTextBytes(JsonNode tree) {
    if (!tree.isContainerNode()) {
      return tree.isTextual() ? tree.textValue().length() + 2 : tree.isMissingNode() ? 0 : 1;
    }
    long bytes = Math.max(2, tree.size() + 1);
    for (var names = tree.fieldNames(); names.hasNext(); ) {
      bytes += names.next().length() + 3;
    }
    for (JsonNode child : tree) {
      bytes += leastTextBytes(child);
    }
    return bytes;
  }
}
