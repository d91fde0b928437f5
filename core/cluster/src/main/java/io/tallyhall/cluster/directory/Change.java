package io.tallyhall.cluster.directory;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.Descriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One entry in the directory's log. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "change")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Change.Register.class, name = "register"),
  @JsonSubTypes.Type(value = Change.Publish.class, name = "publish"),
  @JsonSubTypes.Type(value = Change.SetDraining.class, name = "drain"),
  @JsonSubTypes.Type(value = Change.Remove.class, name = "remove"),
  @JsonSubTypes.Type(value = Change.SetSetting.class, name = "set")
})
public sealed interface Change {
  /** Adds or updates a member. Another identity with its name is thereby replaced. */
  record Register(Member member) implements Change {}

  /** Each descriptor counts only if it is newer than the one listed. */
  record Publish(List<Descriptor> ranges) implements Change {}

  record SetDraining(long node, boolean draining) implements Change {}

  record Remove(long node) implements Change {}

  /** A null value deletes the key. */
  record SetSetting(String key, @Nullable String value) implements Change {}
}
