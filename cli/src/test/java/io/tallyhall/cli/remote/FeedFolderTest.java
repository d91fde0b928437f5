package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.api.FeedSelection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedFolderTest {
  private static final JsonNode ROWS = Api.JSON.createArrayNode().add(Api.body().put("id", "a"));

  @TempDir Path dir;

  @Test
  void aCrashBeforeTheCursorIsStoredDropsTheRows() throws IOException {
    try (FeedFolder folder = open()) {
      folder.commit("before", "");
      folder.append(ROWS);
    }
    try (FeedFolder folder = open()) {
      assertThat(folder.cursor()).isEqualTo("before");
      assertThat(firstFile()).doesNotExist();
      folder.append(ROWS);
      folder.commit("after", "");
    }
    assertThat(firstFile()).hasContent("{\"id\":\"a\"}");
  }

  @Test
  void aCrashAfterThatKeepsThem() throws IOException {
    commitRows();
    Files.move(firstFile(), dir.resolve("1.draft"));
    try (FeedFolder folder = open()) {
      assertThat(folder.cursor()).isEqualTo("after");
    }
    assertThat(firstFile()).hasContent("{\"id\":\"a\"}");
  }

  @Test
  void filesWithoutTheirCursorAreRefused() throws IOException {
    commitRows();
    Files.delete(dir.resolve("cursor.json"));
    assertThatThrownBy(this::open).hasMessageContaining("could be repeated");
  }

  private void commitRows() throws IOException {
    try (FeedFolder folder = open()) {
      folder.append(ROWS);
      folder.commit("after", "");
    }
  }

  private Path firstFile() {
    return dir.resolve("000000000001.jsonl");
  }

  private FeedFolder open() throws IOException {
    return new FeedFolder(dir, FeedSelection.ALL);
  }
}
