package io.tallyhall.cluster.net;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tallyhall.api.bytes.MalformedException;
import java.io.IOException;

/**
 * Records as JSON, on disk and between nodes. Unknown fields are ignored and missing ones get a
 * default ({@link MissingFields}), so a release may add fields but must not rename any.
 */
public final class RecordJson {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .annotationIntrospector(new MissingFields())
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .build();

  private RecordJson() {}

  /** Inspects the types now, which takes milliseconds that the decision thread lacks later. */
  public static void prepare(Class<?>... types) {
    for (Class<?> type : types) {
      MAPPER.readerFor(type);
      MAPPER.writerFor(type);
    }
  }

  public static byte[] write(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new AssertionError("cannot encode " + value.getClass(), e);
    }
  }

  /** Throws {@link MalformedException} unless the bytes are such a record. */
  public static <T> T read(byte[] json, Class<T> type) {
    try {
      T value = MAPPER.readValue(json, type);
      if (value == null) {
        throw new MalformedException("null is not a " + type.getSimpleName());
      }
      return value;
    } catch (IOException e) {
      throw new MalformedException("not a " + type.getSimpleName() + ": " + e.getMessage());
    }
  }
}
