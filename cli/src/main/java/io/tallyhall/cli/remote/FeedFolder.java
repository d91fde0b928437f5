package io.tallyhall.cli.remote;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.server.runtime.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The files of {@code tallyhall feed}. Rows gather in a draft, which is synced, then named in the
 * cursor's file, and only then renamed. So a crash either drops both rows and cursor, or keeps
 * both.
 */
final class FeedFolder implements FeedSink {
  private static final long FILE_BYTES = 64 << 20;
  private static final String STATE = "cursor.json";

  private final Path folder;
  private final FeedSelection selection;
  private final FileChannel lock;
  private @Nullable String cursor;
  private long files;
  private @Nullable FileChannel draft;

  FeedFolder(Path folder, FeedSelection selection) throws IOException {
    this.folder = DurableFiles.createFolder(folder);
    this.selection = selection;
    lock =
        FileChannel.open(
            folder.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new IOException("another tallyhall feed is writing to " + folder);
      }
      recover();
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  @Override
  public @Nullable String cursor() {
    return cursor;
  }

  @Override
  public boolean isFull() throws IOException {
    return draft != null && draft.size() >= FILE_BYTES;
  }

  @Override
  public void append(JsonNode rows) throws IOException {
    if (rows.isEmpty()) {
      return;
    } else if (draft == null) {
      draft =
          FileChannel.open(
              draftOf(files + 1), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }
    OutputStream out = new BufferedOutputStream(Channels.newOutputStream(draft), 1 << 16);
    for (JsonNode row : rows) {
      out.write(Api.JSON.writeValueAsBytes(row));
      out.write('\n');
    }
    out.flush();
  }

  @Override
  public void commit(String next, String completeThrough) throws IOException {
    if (draft != null) {
      draft.force(true);
      draft.close();
      draft = null;
      DurableFiles.sync(folder);
      files++;
    }
    ObjectNode state =
        Api.body()
            .put("cursor", next)
            .put("complete_through", completeThrough)
            .put("files", files)
            .put("workspace", selection.workspace())
            .put("part", selection.part() + "/" + selection.parts());
    DurableFiles.replace(folder.resolve(STATE), state + "\n");
    publish();
  }

  private void recover() throws IOException {
    if (Files.exists(folder.resolve(STATE))) {
      readState();
    }
    try (var finished = Files.newDirectoryStream(folder, "*.jsonl")) {
      for (Path file : finished) {
        if (file.compareTo(fileOf(files)) > 0) {
          throw new IOException(
              "%s does not count %s, so rows could be repeated; use an empty folder"
                  .formatted(STATE, file));
        }
      }
    }
    publish();
    Files.deleteIfExists(draftOf(files + 1));
  }

  private void readState() throws IOException {
    Path file = folder.resolve(STATE);
    JsonNode state;
    try {
      state = Api.JSON.readTree(file.toFile());
      cursor = state.required("cursor").asText();
      files = state.required("files").asLong();
    } catch (JsonProcessingException | IllegalArgumentException e) {
      throw new IOException(file + " is damaged", e);
    }
    String workspace = state.path("workspace").textValue();
    String part = state.path("part").asText();
    if (!selection.equals(FeedSelection.parse(workspace, part))) {
      throw new IllegalArgumentException(
          "%s follows part %s of %s; use another folder"
              .formatted(
                  folder,
                  part,
                  workspace == null ? "all workspaces" : "the workspace " + workspace));
    }
  }

  /** The user may remove the file at once, so no power cut may bring its draft back. */
  private void publish() throws IOException {
    if (Files.exists(draftOf(files))) {
      Files.move(draftOf(files), fileOf(files), StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.sync(folder);
    }
  }

  private Path fileOf(long number) {
    return folder.resolve(String.format(Locale.ROOT, "%012d.jsonl", number));
  }

  private Path draftOf(long number) {
    return folder.resolve(number + ".draft");
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      if (draft != null) {
        draft.close();
      }
    }
  }
}
