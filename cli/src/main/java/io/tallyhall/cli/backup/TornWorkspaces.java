package io.tallyhall.cli.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cli.backup.BackupManifest.Image;
import io.tallyhall.cli.backup.BackupManifest.Part;
import io.tallyhall.cli.backup.BackupManifest.Source;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Copies again each workspace whose home absorbed a slice while it was being copied. That moves the
 * slice's usage, which the images may then have twice or not at all.
 */
final class TornWorkspaces {
  /** A try fails only by another merge, which the home has been asked to put off. */
  private static final int MOST_TRIES = 16;

  private TornWorkspaces() {}

  /** Takes and returns stretches that are copied, in order of position. */
  static List<StretchCopier> mend(
      Collection<StretchCopier> copied, Function<Bounds, StretchCopier> newCopier)
      throws IOException {
    List<StretchCopier> whole = new ArrayList<>();
    List<StretchCopier> run = new ArrayList<>();
    for (StretchCopier copier : copied) {
      run.add(copier);
      Position last = copier.stretch().last();
      if (last.equals(last.lastOfWorkspace())) {
        whole.addAll(untilWhole(run, newCopier));
        run.clear();
      }
    }
    return whole;
  }

  private static List<StretchCopier> untilWhole(
      List<StretchCopier> run, Function<Bounds, StretchCopier> newCopier) throws IOException {
    Bounds bounds = new Bounds(run.getFirst().stretch().first(), run.getLast().stretch().last());
    List<StretchCopier> latest = run;
    for (int tries = 0; ; tries++) {
      Position home = tornHome(latest.stream().flatMap(each -> each.parts().stream()).toList());
      if (home == null) {
        return latest;
      } else if (tries == MOST_TRIES) {
        throw new IOException(
            "the ranges at " + home + " keep merging. The folder holds what it held before");
      }
      StretchCopier again = newCopier.apply(bounds);
      again.holdMerges(home);
      again.copy();
      latest = List.of(again);
    }
  }

  /** A salvaged part cannot be had any better, and a restore allows for it. */
  private static @Nullable Position tornHome(List<Part> parts) {
    Part home = parts.getFirst();
    for (Part part : parts) {
      Position first = part.bounds().first();
      if (!first.equals(first.firstOfWorkspace())
          && home.source() == Source.WHOLE
          && part.source() == Source.WHOLE) {
        Image ofHome = requireNonNull(home.image());
        Image own = requireNonNull(part.image());
        if (own.mergedAt() > ofHome.mergedAt()
            || !own.bounds().first().equals(first)
            || isCutShort(home)
            || isCutShort(part)) {
          return first.firstOfWorkspace();
        }
      }
      home = part.bounds().endsInASplitHome() ? part : home;
    }
    return null;
  }

  /** Whether it ends inside a workspace, at a cut that was gone when its image was taken. */
  private static boolean isCutShort(Part part) {
    Position last = part.bounds().last();
    return !last.equals(last.lastOfWorkspace())
        && !requireNonNull(part.image()).bounds().last().equals(last);
  }
}
