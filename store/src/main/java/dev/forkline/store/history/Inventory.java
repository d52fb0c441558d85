package dev.forkline.store.history;

import dev.forkline.core.codec.Slice;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * What a snapshot says of its history files. One whose store has never had any lacks it.
 *
 * @param files in the order of their addresses
 */
record Inventory(long nextAddress, long nextNumber, List<HistoryFile> files) {
  static final String NAME = "INVENTORY";

  static Inventory in(Path directory) throws IOException {
    Path path = directory.resolve(NAME);
    if (Files.notExists(path)) {
      return new Inventory(0, 0, List.of());
    }
    RecordScan.of(path, (_, _) -> {});
    byte[] plain = Compressor.expand(Slice.of(Files.readAllBytes(path)).from(RecordHeader.BYTES));
    var in = new DataInputStream(new ByteArrayInputStream(plain));
    var files = new ArrayList<HistoryFile>();
    in.readByte();
    for (int left = in.readInt(); left > 0; left--) {
      files.add(HistoryFile.describedBy(in));
    }
    return new Inventory(in.readLong(), in.readLong(), files);
  }

  void writeTo(Path snapshot) throws IOException {
    var plain = new ByteArrayOutputStream();
    var out = new DataOutputStream(plain);
    out.writeByte(StoreSnapshots.WITH_FILES);
    out.writeInt(files.size());
    for (HistoryFile file : files) {
      file.describe(out);
    }
    out.writeLong(nextAddress);
    out.writeLong(nextNumber);
    Slice record = Compressor.compress(Slice.of(plain.toByteArray()));
    var whole = ByteBuffer.allocate(RecordHeader.BYTES + record.length());
    RecordHeader.put(whole, 0, record);
    Files.write(snapshot.resolve(NAME), whole.array());
  }
}
