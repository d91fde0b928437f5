package io.tallyhall.cluster.net;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import java.lang.reflect.Executable;
import java.lang.reflect.Parameter;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a record's field is when the writer's release lacked it: null if it is {@link Nullable},
 * otherwise 0, false or empty. A nested record or an enum has no such value, so it is required.
 */
final class MissingFields extends JacksonAnnotationIntrospector {
  @Override
  public JsonSetter.Value findSetterInfo(Annotated member) {
    if (!(member instanceof AnnotatedParameter field)) {
      return super.findSetterInfo(member);
    }
    Parameter parameter =
        ((Executable) field.getOwner().getAnnotated()).getParameters()[field.getIndex()];
    Class<?> type = parameter.getType();
    if (type.isPrimitive() || parameter.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
      return JsonSetter.Value.empty();
    }
    boolean hasEmptyValue =
        type == String.class
            || Collection.class.isAssignableFrom(type)
            || Map.class.isAssignableFrom(type);
    return JsonSetter.Value.forValueNulls(hasEmptyValue ? Nulls.AS_EMPTY : Nulls.FAIL);
  }
}
