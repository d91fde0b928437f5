package io.tallyhall.cluster.directory;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.RangeDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One entry in the directory's log. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "change")
@JsonSubTypes({
  @JsonSubTypes.Type(value = DirectoryCommand.Register.class, name = "register"),
  @JsonSubTypes.Type(value = DirectoryCommand.Publish.class, name = "publish"),
  @JsonSubTypes.Type(value = DirectoryCommand.SetDraining.class, name = "drain"),
  @JsonSubTypes.Type(value = DirectoryCommand.Remove.class, name = "remove"),
  @JsonSubTypes.Type(value = DirectoryCommand.GoOnAlone.class, name = "alone"),
  @JsonSubTypes.Type(value = DirectoryCommand.SetSetting.class, name = "set")
})
public sealed interface DirectoryCommand {
  /** Adds or updates a member. Another identity with its name and lane is thereby replaced. */
  record Register(Member member) implements DirectoryCommand {}

  /** Each descriptor counts only if it is newer than the one listed. */
  record Publish(List<RangeDescriptor> ranges) implements DirectoryCommand {}

  /** Like {@link Remove}, it applies to all the lanes of that member's node. */
  record SetDraining(long node, boolean draining) implements DirectoryCommand {}

  record Remove(long node) implements DirectoryCommand {}

  /**
   * One of a range's two voters claims the right to go on without the other. The first claim stands
   * until the range has a leader in a later term than {@code term}. From format 5.
   */
  record GoOnAlone(long group, long node, long term, long generation) implements DirectoryCommand {}

  /** A null value deletes the key. */
  record SetSetting(String key, @Nullable String value) implements DirectoryCommand {}
}
