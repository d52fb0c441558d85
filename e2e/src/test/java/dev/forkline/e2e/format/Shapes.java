package dev.forkline.e2e.format;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.core.codec.Since;
import dev.forkline.core.codec.Slice;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names that records put into what one format stores and sends. */
final class Shapes {
  private final int format;
  private final SortedSet<String> names = new TreeSet<>();
  private final SortedSet<String> layouts = new TreeSet<>();
  private final List<RecordComponent> added = new ArrayList<>();
  private final Set<Class<?>> seen = new HashSet<>();

  Shapes(int format, Collection<Class<?>> roots) {
    this.format = format;
    roots.stream().filter(this::belongs).forEach(this::visit);
  }

  /** Such as {@code Submission.runbook String}, {@code Status.FAILED} and {@code Fact.KeyFreed}. */
  SortedSet<String> names() {
    return names;
  }

  /** Each record's components in order, such as {@code Failure: id reason?}. */
  SortedSet<String> layouts() {
    return layouts;
  }

  List<Class<?>> records() {
    return seen.stream()
        .filter(Class::isRecord)
        .sorted(Comparator.comparing(Class::getName))
        .toList();
  }

  /** The components that a later format gave to a record of this one. */
  List<RecordComponent> added() {
    return added;
  }

  static List<Class<?>> stored() {
    return named(
        "core.state.Batch",
        "coordinator.metadata.Update",
        "coordinator.backup.Manifest",
        "coordinator.bucket.BackupIndex",
        "coordinator.bucket.Recipe",
        "store.listing.Ending",
        "store.expiry.Expiry$Due",
        "store.expiry.Expiry$FiringDue",
        "coordinator.catalog.VolumeIndex",
        "store.tables.Marks",
        "store.tables.Programs$Use",
        "store.tables.ProgramUsers$User",
        "store.listing.Summary");
  }

  /** By the name of the link, topic or question that carries them. */
  static Map<String, List<Class<?>>> sent() throws IllegalAccessException {
    var sent = new TreeMap<String, List<Class<?>>>();
    sent.put(
        "links", named("coordinator.peers.Frame", "core.worker.Uplink", "core.worker.Downlink"));
    for (JavaClass owner :
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.forkline.coordinator", "dev.forkline.api")) {
      for (Field field : owner.reflect().getDeclaredFields()) {
        if (List.of(PeerQuestion.class, PeerTopic.class).contains(field.getType())
            && Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          Object carrier = field.get(null);
          if (carrier instanceof PeerQuestion<?, ?> question) {
            sent.put(question.name(), List.of(question.type(), question.answer()));
          } else if (carrier instanceof PeerTopic<?> topic) {
            sent.put(topic.name(), List.of(topic.type()));
          }
        }
      }
    }
    return sent;
  }

  private static List<Class<?>> named(String... names) {
    ClassLoader loader = Shapes.class.getClassLoader();
    return Stream.of(names)
        .<Class<?>>map(name -> Class.forName(loader.getUnnamedModule(), "dev.forkline." + name))
        .toList();
  }

  private void visit(Type type) {
    if (type instanceof ParameterizedType container) {
      Stream.of(container.getActualTypeArguments()).forEach(this::visit);
    } else if (type instanceof Class<?> plain && seen.add(plain)) {
      visitMembers(plain);
    }
  }

  private void visitMembers(Class<?> type) {
    if (type.isRecord()) {
      layouts.add(layoutOf(type));
      for (RecordComponent component : type.getRecordComponents()) {
        if (note(type, component, component.getName() + " " + nameOf(component.getGenericType()))) {
          visit(component.getGenericType());
        } else {
          added.add(component);
        }
      }
    } else if (type.isEnum()) {
      Stream.of(type.getFields())
          .filter(Field::isEnumConstant)
          .forEach(constant -> note(type, constant, constant.getName()));
    } else if (type.isInterface() && type.isSealed()) {
      Stream.of(type.getPermittedSubclasses())
          .filter(kind -> note(type, kind, kind.getSimpleName()))
          .forEach(this::visit);
    }
  }

  /** Later components show only if they are not last. */
  private String layoutOf(Class<?> record) {
    var components = new ArrayList<>(List.of(record.getRecordComponents()));
    while (!components.isEmpty() && !belongs(components.getLast())) {
      components.removeLast();
    }
    return components.stream()
        .map(
            it ->
                " "
                    + it.getName()
                    + (it.getAnnotatedType().isAnnotationPresent(Nullable.class) ? "?" : ""))
        .collect(Collectors.joining("", record.getSimpleName() + ":", ""));
  }

  private static String nameOf(Type type) {
    return type.getTypeName()
        .replace(Slice.class.getName(), "byte[]")
        .replaceAll("[\\w.$]*[.$]", "");
  }

  /** Returns whether the member belongs to this format. */
  private boolean note(Class<?> owner, AnnotatedElement member, String name) {
    boolean belongs = belongs(member);
    if (belongs) {
      names.add(owner.getSimpleName() + "." + name);
    }
    return belongs;
  }

  private boolean belongs(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null || since.value() <= format;
  }
}
