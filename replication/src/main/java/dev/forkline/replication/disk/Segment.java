package dev.forkline.replication.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.forkline.replication.recovery.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/**
 * The sound part of one file of Ratis's log: a header, and then each entry with its length before
 * it and a checksum after it. Ratis's own reader throws alike for wrong bytes and for a failed
 * read, so the bytes are read first, and judged in memory.
 *
 * @param bytes the header and the entries
 * @param whole whether nothing is missing or damaged
 */
record Segment(List<LogEntryProto> entries, ByteString bytes, boolean whole) {
  private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);

  static Segment read(Path file) throws IOException {
    byte[] bytes = Sectors.readable(file);
    long first = LogFiles.first(file);
    var entries = new ArrayList<LogEntryProto>();
    var rest = ByteBuffer.wrap(bytes);
    if (bytes.length >= HEADER.length
        && Arrays.equals(bytes, 0, HEADER.length, HEADER, 0, HEADER.length)) {
      rest.position(HEADER.length);
      LogEntryProto entry;
      // Ratis does not sync the cut of a segment, so entries may follow the last that it names.
      while (!endsAt(file, first + entries.size())
          && (entry = take(rest, first + entries.size())) != null) {
        entries.add(entry);
      }
    }
    boolean whole =
        LogFiles.isOpen(file)
            ? bytes.length == Files.size(file) && isPadding(rest)
            : endsAt(file, first + entries.size());
    return new Segment(entries, ByteString.copyFrom(bytes, 0, rest.position()), whole);
  }

  Position end() {
    return entries.isEmpty()
        ? Position.EMPTY
        : new Position(entries.getLast().getTerm(), entries.getLast().getIndex());
  }

  private static boolean endsAt(Path file, long next) {
    return file.getFileName().toString().endsWith("-" + (next - 1));
  }

  private static boolean isPadding(ByteBuffer rest) {
    return rest.mismatch(ByteBuffer.allocate(rest.remaining())) < 0;
  }

  /** Moves past the next entry, if it is sound and has this index. */
  private static @Nullable LogEntryProto take(ByteBuffer rest, long index) throws IOException {
    var in = CodedInputStream.newInstance(rest.slice());
    try {
      byte[] body = in.readByteArray();
      var crc = new CRC32C();
      crc.update(rest.slice(rest.position(), in.getTotalBytesRead()));
      if (Integer.reverseBytes(in.readRawLittleEndian32()) != (int) crc.getValue()) {
        return null;
      }
      var entry = LogEntryProto.parseFrom(body);
      if (entry.getIndex() != index) {
        return null;
      }
      rest.position(rest.position() + in.getTotalBytesRead());
      return entry;
    } catch (InvalidProtocolBufferException cutShort) {
      return null;
    }
  }
}
