package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.net.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the settings' version as of some time after it was asked for. A leader may have been
 * deposed unawares, so it first commits an entry. Questions that wait share the next one.
 */
final class CurrentVersion {
  record Version(long number) {}

  static final RpcMethod<RpcMethod.Nothing, Version> METHOD =
      new RpcMethod<>("directory.version", RpcMethod.Nothing.class, Version.class);

  private static final int MAX_WAITING = 4_096;
  private static final DirectoryCommand NO_CHANGE = new DirectoryCommand.Publish(List.of());

  private final List<Consumer<@Nullable Version>> waiting = new ArrayList<>();
  private boolean committing;

  void ask(@Nullable DirectoryState state, Consumer<@Nullable Version> reply) {
    if (state == null || waiting.size() >= MAX_WAITING) {
      reply.accept(null);
    } else {
      waiting.add(reply);
      commit(state);
    }
  }

  /** An entry that is under way may then never be applied. */
  void leaderChanged() {
    committing = false;
  }

  private void commit(DirectoryState state) {
    if (committing || waiting.isEmpty()) {
      return;
    }
    List<Consumer<@Nullable Version>> asked = List.copyOf(waiting);
    waiting.clear();
    Runnable answer =
        () -> {
          committing = false;
          asked.forEach(reply -> reply.accept(new Version(state.settings().version())));
          commit(state);
        };
    committing = state.propose(NO_CHANGE, answer);
    if (!committing) {
      asked.forEach(reply -> reply.accept(null));
    }
  }
}
