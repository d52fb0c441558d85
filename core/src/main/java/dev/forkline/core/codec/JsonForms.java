package dev.forkline.core.codec;

import dev.forkline.runbook.Json;

/** A JSON value by position: one byte that names its form, and then that. */
final class JsonForms {
  private static final int TEXT = 0;
  private static final int STAND_IN = 1;

  /** From the sixth format on. */
  private static final int COMPRESSED = 2;

  private JsonForms() {}

  static void write(ByteWriter out, Json json) {
    Json.StandIn standIn = json.standIn();
    byte[] blocks = json.blocks();
    if (standIn != null) {
      out.writeByte(STAND_IN);
      out.writeLong(standIn.id());
      out.writeInt(standIn.size());
    } else if (blocks != null && out.format >= Formats.SIXTH) {
      out.writeByte(COMPRESSED);
      out.writeInt(json.size());
      out.writeBytes(blocks, 0, blocks.length);
    } else {
      out.writeByte(TEXT);
      out.writeBytes(json.bytes(), 0, json.size());
    }
  }

  static Json read(ByteReader in) {
    return switch (in.readByte()) {
      case TEXT -> Json.trusted(in.readSlice().copy());
      case STAND_IN -> Json.of(new Json.StandIn(in.readLong(), in.readInt()));
      case COMPRESSED -> {
        int size = in.readInt();
        ByteReader.require(in.takesCompressed(), "a value is compressed");
        ByteReader.require(size > 0, "a compressed value has no size");
        yield Json.trusted(in.readSlice().copy(), size);
      }
      default -> throw new IllegalArgumentException("a value has an unknown form");
    };
  }
}
