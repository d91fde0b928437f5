package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A parsed object's fields, in order. A value is a string, a long, a boolean, a list, another
 * object or a {@link Mark}. A call has few fields and is asked for many that it lacks, which arrays
 * and a mask answer sooner than Jackson's tree. See journal/http-cost.md.
 */
final class JsonObject {
  enum Mark {
    /** Null, or a number with a fraction or an exponent, which no field takes. */
    OF_NO_TYPE,
    /** Of a field that is given twice. It spoils only the call that it is in. */
    REPEATED
  }

  private static final int MOST_SEARCHED = 16;

  private String[] names = new String[4];
  private Object[] values = new Object[4];
  private int size;

  /** A bit for each name's hash. */
  private long present;

  /** Only of a large object. */
  private @Nullable Map<String, Integer> places;

  /** The value at the parser's current token. Whole numbers beyond a long saturate. */
  static Object readValue(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        JsonObject object = new JsonObject();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          parser.nextToken();
          object.add(name, readValue(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        List<Object> items = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          items.add(readValue(parser));
        }
        yield items;
      }
      case VALUE_STRING -> parser.getText();
      case VALUE_NUMBER_INT ->
          parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? Long.MAX_VALUE
              : parser.getLongValue();
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      default -> Mark.OF_NO_TYPE;
    };
  }

  int size() {
    return size;
  }

  String name(int place) {
    return names[place];
  }

  Object value(int place) {
    return values[place];
  }

  /** Negative if it has no such field. */
  int placeOf(String name) {
    int hash = name.hashCode();
    if ((present & (1L << hash)) == 0) {
      return -1;
    } else if (places != null) {
      return places.getOrDefault(name, -1);
    }
    for (int place = 0; place < size; place++) {
      if (names[place].hashCode() == hash && names[place].equals(name)) {
        return place;
      }
    }
    return -1;
  }

  private void add(String name, Object value) {
    int earlier = placeOf(name);
    if (earlier >= 0) {
      values[earlier] = Mark.REPEATED;
      return;
    }
    if (size == names.length) {
      names = Arrays.copyOf(names, 2 * size);
      values = Arrays.copyOf(values, 2 * size);
    }
    names[size] = name;
    values[size++] = value;
    present |= 1L << name.hashCode();
    if (size > MOST_SEARCHED) {
      places = places == null ? new HashMap<>() : places;
      for (int place = places.size(); place < size; place++) {
        places.put(names[place], place);
      }
    }
  }
}
