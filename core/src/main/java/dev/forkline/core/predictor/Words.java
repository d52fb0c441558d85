package dev.forkline.core.predictor;

/**
 * A name, cut into words. A hyphen or an underscore parts two words, and any other sign also parts
 * two fields: {@code kube-system/dns-7d9f8} has two fields of two words each.
 */
final class Words {
  /** A longer text is no name, and has no words. */
  private static final int MAX_WORDS = 24;

  private final String text;

  // By word.
  private final byte[] starts = new byte[MAX_WORDS];
  private final byte[] ends = new byte[MAX_WORDS];
  private final byte[] fields = new byte[MAX_WORDS];
  private int count;

  Words(String text) {
    this.text = text;
    int field = -1;
    boolean opensField = true;
    for (int at = 0; at < text.length() && text.length() <= Byte.MAX_VALUE; at++) {
      char sign = text.charAt(at);
      if (!Character.isLetterOrDigit(sign)) {
        opensField |= sign != '-' && sign != '_';
      } else if (count > 0 && ends[count - 1] == at) {
        ends[count - 1]++;
      } else if (count == MAX_WORDS) {
        count = 0;
        return;
      } else {
        field += opensField ? 1 : 0;
        opensField = false;
        starts[count] = (byte) at;
        ends[count] = (byte) (at + 1);
        fields[count++] = (byte) field;
      }
    }
  }

  int count() {
    return count;
  }

  int fieldCount() {
    return count == 0 ? 0 : fields[count - 1] + 1;
  }

  int fieldOf(int word) {
    return fields[word];
  }

  /** How many words stand before a field. */
  int before(int field) {
    int word = 0;
    while (word < count && fields[word] < field) {
      word++;
    }
    return word;
  }

  /** From one word through another. */
  String text(int first, int last) {
    return text.substring(starts[first], ends[last]);
  }

  /** How many words from one of its own on read just like those from one of another name's on. */
  int sharedWith(int first, Words other, int otherFirst) {
    int shared = 0;
    for (; first + shared < count && otherFirst + shared < other.count; shared++) {
      int length = ends[first + shared] - starts[first];
      if (length != other.ends[otherFirst + shared] - other.starts[otherFirst]
          || !text.regionMatches(starts[first], other.text, other.starts[otherFirst], length)) {
        break;
      }
    }
    return shared;
  }
}
