package io.tallyhall.simulation.backup;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some positions in a backup's manifest. The summary does not say how wide their image is. */
record SavedPart(Bounds bounds, long timeMs, @Nullable Image image) {
  record Image(Bounds bounds) {}

  private record Manifest(List<SavedPart> parts) {}

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  static List<SavedPart> readAll(Disk folder) {
    try {
      byte[] manifest = PieceFile.readExisting(folder, "backup").getFirst();
      return JSON.readValue(manifest, Manifest.class).parts();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A parent keeps its first position. */
  boolean wasSplitOffSince() {
    return image != null && !image.bounds().first().equals(bounds.first());
  }
}
