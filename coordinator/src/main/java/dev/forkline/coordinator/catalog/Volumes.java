package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.forkline.core.codec.Codec;
import dev.forkline.replication.CorruptSnapshotException;
import dev.forkline.runbook.route.Route;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The namespaces, by name. It is never modified, and a changed copy shares all but a few entries.
 * Names and sizes are on the heap. A value may have to be read from the disk, so never go through
 * them all.
 */
public final class Volumes extends AbstractMap<String, Namespace> {
  static final Volumes NONE = new Volumes(TreePMap.empty(), 0);

  private final TreePMap<String, Volume> byName;
  private final long bytes;

  private Volumes(TreePMap<String, Volume> byName, long bytes) {
    this.byName = byName;
    this.bytes = bytes;
  }

  static Volumes of(Map<String, Namespace> namespaces) {
    if (namespaces instanceof Volumes volumes) {
      return volumes;
    }
    Volumes all = NONE;
    for (var entry : namespaces.entrySet()) {
      all = all.with(entry.getKey(), new Volume(entry.getValue()));
    }
    return all;
  }

  /** Those of an outline, whose contents are all at hand. */
  public static Volumes of(
      VolumeIndex outline, Function<String, VolumeStore.@Nullable Place> byDigest) {
    Volumes all = NONE;
    for (VolumeIndex.Entry entry : outline.entries()) {
      var place = requireNonNull(byDigest.apply(entry.digest()));
      all = all.with(entry.name(), new Volume(entry.size(), place));
    }
    return all;
  }

  /** Null removes it. */
  Volumes with(String name, @Nullable Volume volume) {
    Volume old = byName.get(name);
    return new Volumes(
        volume == null ? byName.minus(name) : byName.plus(name, volume),
        bytes - (old == null ? 0 : old.size.bytes()) + (volume == null ? 0 : volume.size.bytes()));
  }

  /** Of all sources, with the older versions that are kept. */
  public long bytes() {
    return bytes;
  }

  public Namespace.Size sizeOf(String name) {
    return requireNonNull(byName.get(name)).size;
  }

  /** In the order in which they are tried. A namespace that does not exist has none. */
  public List<Route> routesOf(String name) {
    OpenNamespace open = open(name);
    return open == null ? List.of() : open.routes();
  }

  @Nullable OpenNamespace open(String name) {
    Volume volume = byName.get(name);
    return volume == null ? null : volume.open();
  }

  Deadlines deadlines(String name) {
    Volume volume = byName.get(name);
    return volume == null ? new Deadlines() : volume.deadlines();
  }

  Collection<Volume> all() {
    return byName.values();
  }

  List<Volume> open() {
    return byName.values().stream().filter(Volume::isOpen).toList();
  }

  /** Those of the namespaces that are not idle. It keeps none from becoming so. */
  public Stream<Level> runbooksInUse() {
    return byName.entrySet().stream()
        .flatMap(
            entry ->
                Stream.ofNullable(entry.getValue().peek())
                    .flatMap(open -> open.namespace.runbooks().keySet().stream())
                    .map(runbook -> Level.runbook(entry.getKey(), runbook)));
  }

  /** Puts them all on the shelf, from which other nodes can then fetch them. */
  public VolumeIndex outline(VolumeStore shelf) {
    var entries = new ArrayList<VolumeIndex.Entry>();
    byName.forEach(
        (name, volume) ->
            entries.add(new VolumeIndex.Entry(name, volume.shelve(shelf), volume.size)));
    return new VolumeIndex(entries);
  }

  /**
   * Writes the outline and its hash, and then each namespace's packed bytes. Each part follows its
   * length.
   */
  public void writeTo(OutputStream stream, VolumeStore shelf) throws IOException {
    var out = new DataOutputStream(stream);
    byte[] outline = Codec.encode(outline(shelf));
    write(out, outline);
    write(out, Token.sha256(outline));
    for (Volume volume : byName.values()) {
      write(out, volume.packed());
    }
    out.flush();
  }

  private static void write(DataOutputStream out, byte[] part) throws IOException {
    out.writeInt(part.length);
    out.write(part);
  }

  private static byte[] read(DataInputStream in) throws IOException {
    return in.readNBytes(Math.max(0, in.readInt()));
  }

  /**
   * Reads what {@link #writeTo} wrote, and shelves what the shelf lacks.
   *
   * @throws CorruptSnapshotException if it is not as it was written
   */
  public static Volumes readFrom(InputStream stream, VolumeStore shelf) throws IOException {
    try {
      return readAll(new DataInputStream(stream), shelf);
    } catch (EOFException e) {
      throw damaged("the namespaces");
    }
  }

  private static Volumes readAll(DataInputStream in, VolumeStore shelf) throws IOException {
    byte[] outline = read(in);
    if (!Arrays.equals(read(in), Token.sha256(outline))) {
      throw damaged("the namespaces");
    }
    Volumes all = NONE;
    for (var entry : Codec.decode(outline, VolumeIndex.class).entries()) {
      VolumeStore.Place place = shelf.find(entry.digest());
      if (place != null) {
        in.skipNBytes(in.readInt());
      } else {
        place = shelf.put(read(in));
      }
      if (!place.digest.equals(entry.digest())) {
        throw damaged("namespace " + entry.name());
      }
      all = all.with(entry.name(), new Volume(entry.size(), place));
    }
    return all;
  }

  private static CorruptSnapshotException damaged(String whose) {
    return new CorruptSnapshotException("The definitions of " + whose + " are damaged.", null);
  }

  @Override
  public @Nullable Namespace get(Object name) {
    OpenNamespace open = name instanceof String text ? open(text) : null;
    return open == null ? null : open.namespace;
  }

  @Override
  public boolean containsKey(Object name) {
    return name instanceof String && byName.containsKey(name);
  }

  @Override
  public int size() {
    return byName.size();
  }

  @Override
  public NavigableSet<String> keySet() {
    return byName.navigableKeySet();
  }

  @Override
  public Set<Entry<String, Namespace>> entrySet() {
    Map<String, Volume> plain = byName;
    return Maps.transformValues(plain, volume -> volume.open().namespace).entrySet();
  }
}
