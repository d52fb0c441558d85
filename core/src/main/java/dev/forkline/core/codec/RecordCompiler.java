package dev.forkline.core.codec;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes the class that writes and reads one record. Its code is a straight line of calls, to the
 * record's accessors and constructor, with no boxing.
 */
final class RecordCompiler {
  private static final ClassDesc LAYOUT = describe(Layout.class);
  private static final ClassDesc WRITER = describe(ByteWriter.class);
  private static final ClassDesc READER = describe(ByteReader.class);

  /**
   * @param layout its place among the class's constants, unless it is primitive
   * @param bit zero unless it may be null
   */
  private record Component(String name, ClassDesc type, int layout, long bit) {
    /** Such as {@code writeLong}. */
    String primitiveMethod(String verb) {
      String word = type.displayName();
      return verb + Character.toUpperCase(word.charAt(0)) + word.substring(1);
    }
  }

  private final ClassDesc record;
  private final List<Component> components = new ArrayList<>();
  private final List<Layout> layouts = new ArrayList<>();
  private int nullables;

  private RecordCompiler(Class<?> type) {
    record = describe(type);
    for (RecordComponent each : type.getRecordComponents()) {
      long bit = Layouts.mayBeNull(each.getAnnotatedType()) ? 1L << nullables++ : 0;
      components.add(new Component(each.getName(), describe(each.getType()), layouts.size(), bit));
      if (!each.getType().isPrimitive()) {
        layouts.add(Layouts.of(each.getAnnotatedType()));
      }
    }
    if (nullables >= Long.SIZE) {
      throw new IllegalStateException(type + " has too many components that may be null");
    }
  }

  static Layout compile(Class<?> type) {
    var compiler = new RecordCompiler(type);
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .defineHiddenClassWithClassData(
              compiler.classFile(type.getName() + "$Layout"),
              List.copyOf(compiler.layouts),
              true,
              ClassOption.NESTMATE)
          .lookupClass()
          .asSubclass(Layout.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private byte[] classFile(String name) {
    return ClassFile.of()
        .build(
            ClassDesc.of(name),
            type ->
                type.withSuperclass(LAYOUT)
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ACC_PUBLIC,
                        code -> code.aload(0).invokespecial(LAYOUT, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "write", method(CD_void, CD_Object, WRITER), ACC_PUBLIC, this::write)
                    .withMethodBody("read", method(CD_Object, READER), ACC_PUBLIC, this::read));
  }

  /** Local 1 is the record, and 2 the writer. */
  private void write(CodeBuilder code) {
    code.aload(1).checkcast(record).astore(1).aload(2).lconst_0();
    for (Component each : components) {
      if (each.bit() != 0) {
        loadValue(code, each)
            .loadConstant(each.bit())
            .invokestatic(LAYOUT, "bitIfPresent", method(CD_long, CD_Object, CD_long))
            .lor();
      }
    }
    code.invokevirtual(WRITER, "writeUnsigned", method(CD_void, CD_long));
    for (Component each : components) {
      if (each.type().isPrimitive()) {
        loadValue(code.aload(2), each)
            .invokevirtual(WRITER, each.primitiveMethod("write"), method(CD_void, each.type()));
      } else {
        String verb = each.bit() == 0 ? "write" : "writeIfPresent";
        loadValue(loadLayout(code, each), each)
            .aload(2)
            .invokevirtual(LAYOUT, verb, method(CD_void, CD_Object, WRITER));
      }
    }
    code.return_();
  }

  /** Local 1 is the reader, and 2 the bits of the components that are there. */
  private void read(CodeBuilder code) {
    code.aload(1)
        .loadConstant(nullables)
        .invokevirtual(READER, "readPresence", method(CD_long, CD_int))
        .lstore(2)
        .new_(record)
        .dup();
    for (Component each : components) {
      if (each.type().isPrimitive()) {
        code.aload(1).invokevirtual(READER, each.primitiveMethod("read"), method(each.type()));
      } else if (each.bit() == 0) {
        loadLayout(code, each)
            .aload(1)
            .invokevirtual(LAYOUT, "read", method(CD_Object, READER))
            .checkcast(each.type());
      } else {
        loadLayout(code, each)
            .aload(1)
            .lload(2)
            .loadConstant(each.bit())
            .land()
            .invokevirtual(LAYOUT, "readIfPresent", method(CD_Object, READER, CD_long))
            .checkcast(each.type());
      }
    }
    List<ClassDesc> types = components.stream().map(Component::type).toList();
    code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, types)).areturn();
  }

  private CodeBuilder loadValue(CodeBuilder code, Component component) {
    return code.aload(1).invokevirtual(record, component.name(), method(component.type()));
  }

  private static CodeBuilder loadLayout(CodeBuilder code, Component component) {
    return code.ldc(
        DynamicConstantDesc.ofNamed(BSM_CLASS_DATA_AT, DEFAULT_NAME, LAYOUT, component.layout()));
  }

  private static MethodTypeDesc method(ClassDesc result, ClassDesc... parameters) {
    return MethodTypeDesc.of(result, parameters);
  }

  private static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
