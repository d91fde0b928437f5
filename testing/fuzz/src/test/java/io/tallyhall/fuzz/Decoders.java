package io.tallyhall.fuzz;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.cluster.net.RecordJson;
import io.tallyhall.storage.records.DiskDecoders;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every decoder. Most are found by their signatures, so a new one is tested without being listed.
 */
final class Decoders {
  static final String JSON_PREFIX = "json:";

  private static final String PACKAGE = "io.tallyhall.";
  private static final Set<String> READ_NAMES = Set.of("read", "decode", "parse");

  /** JSON that is not the question or reply of a call between nodes. */
  private static final Set<String> OTHER_JSON =
      Set.of("DirectoryCommand", "Piece", "BootstrapPlan", "Content", "Member");

  private Decoders() {}

  static List<Decoder> all() {
    TreeMap<String, Decoder> byName = new TreeMap<>();
    Consumer<Decoder> add = decoder -> byName.put(decoder.name(), decoder);
    for (JavaClass found :
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.tallyhall")) {
      Class<?> type = found.reflect();
      Stream.of(type.getDeclaredMethods())
          .filter(Decoders::isDecoder)
          .map(Decoders::binary)
          .forEach(add);
      jsonTypes(type).map(Decoders::json).forEach(add);
    }
    IrregularDecoders.all().forEach(add);
    DiskDecoders.all().forEach(add);
    return List.copyOf(byName.values());
  }

  /** A private one reads only a part of what its type writes, and is reached through its caller. */
  private static boolean isDecoder(Method method) {
    return Modifier.isStatic(method.getModifiers())
        && !Modifier.isPrivate(method.getModifiers())
        && READ_NAMES.contains(method.getName())
        && method.getParameterCount() == 1
        && Set.of(ByteReader.class, byte[].class).contains(method.getParameterTypes()[0]);
  }

  private static Decoder binary(Method read) {
    boolean takesReader = read.getParameterTypes()[0] == ByteReader.class;
    return new Decoder(
        nameOf(read.getDeclaringClass()) + "." + read.getName(),
        bytes -> call(read, null, takesReader ? new ByteReader(bytes) : bytes),
        encoderFor(read));
  }

  private static @Nullable Function<Object, byte[]> encoderFor(Method read) {
    for (Method method : read.getDeclaringClass().getDeclaredMethods()) {
      List<Class<?>> parameters = List.of(method.getParameterTypes());
      if (method.getName().equals("encode") && parameters.isEmpty()) {
        return value -> (byte[]) call(method, value);
      } else if (method.getName().equals("encode")
          && parameters.equals(List.of(ByteWriter.class))) {
        return value -> (byte[]) call(method, value, new ByteWriter());
      } else if (method.getName().equals("write") && parameters.equals(List.of(ByteWriter.class))) {
        return value -> written(out -> call(method, value, out));
      } else if (method.getName().equals("write")
          && parameters.equals(List.of(read.getReturnType(), ByteWriter.class))) {
        return value -> written(out -> call(method, null, value, out));
      }
    }
    return null;
  }

  private static Stream<Class<?>> jsonTypes(Class<?> type) {
    List<Class<?>> types = new ArrayList<>();
    if (nameOf(type).startsWith("cluster.") && OTHER_JSON.contains(type.getSimpleName())) {
      types.add(type);
    }
    for (Field field : type.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers())
          && field.getType() == io.tallyhall.cluster.net.RpcMethod.class) {
        try {
          var call = (io.tallyhall.cluster.net.RpcMethod<?, ?>) opened(field).get(null);
          types.addAll(List.of(call.question(), call.reply()));
        } catch (IllegalAccessException e) {
          throw new LinkageError(field.toString(), e);
        }
      }
    }
    return types.stream();
  }

  private static Decoder json(Class<?> type) {
    return new Decoder(
        JSON_PREFIX + nameOf(type), bytes -> RecordJson.read(bytes, type), RecordJson::write);
  }

  static byte[] written(Consumer<ByteWriter> write) {
    ByteWriter out = new ByteWriter();
    write.accept(out);
    return out.toArray();
  }

  private static String nameOf(Class<?> type) {
    return type.getName().substring(PACKAGE.length());
  }

  private static Object call(Method method, @Nullable Object target, Object... arguments) {
    try {
      return opened(method).invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause() instanceof RuntimeException thrown
          ? thrown
          : new IllegalStateException(e.getCause());
    } catch (IllegalAccessException e) {
      throw new LinkageError(method.toString(), e);
    }
  }

  private static <T extends AccessibleObject> T opened(T member) {
    member.setAccessible(true);
    return member;
  }
}
