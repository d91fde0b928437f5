package io.tallyhall.client;

import io.tallyhall.api.Party;
import io.tallyhall.api.SetOverride;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One subject's or member's own size of a limit. A null {@code size} ends the override. */
public record LimitOverride(Party party, String name, @Nullable Long size) {
  SetOverride requestIn(String workspace) {
    return new SetOverride(workspace, party, name, size, ThreadLocalRandom.current().nextLong());
  }
}
