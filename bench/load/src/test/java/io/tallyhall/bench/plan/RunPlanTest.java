package io.tallyhall.bench.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tallyhall.audit.Audit;
import io.tallyhall.audit.history.AuditSettings;
import io.tallyhall.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunPlanTest {
  @Test
  void partsTogetherSendEverythingOnceAndShareOnlyTheHottest() throws IOException {
    List<RunPlan> parts = new ArrayList<>();
    for (int part = 1; part <= 8; part++) {
      parts.add(plan("hot-split", 1, new Part(part, 8)));
    }
    for (String name : List.of("quillbyte", "neighbours")) {
      List<GroupPlan> groups = parts.stream().map(plan -> plan.group(name)).toList();
      assertThat(groups.stream().mapToDouble(group -> group.share(0)).sum())
          .isCloseTo(1, within(1e-9));
      assertThat(groups)
          .allSatisfy(group -> assertThat(group.share(0)).isCloseTo(1 / 8.0, within(0.01)));
      assertThat(
              groups.stream()
                  .flatMap(group -> group.tenants.stream().filter(group::keeps))
                  .map(Tenant::workspace))
          .doesNotHaveDuplicates()
          .hasSize(groups.getFirst().group.count());
    }
    assertThat(parts.getLast().group("quillbyte").tenants.getFirst().sender)
        .isEqualTo(Tenant.Sender.ALL_PARTS);
  }

  @Test
  void coverFollowsTheScaledDemand() throws IOException {
    Tenant hot = plan("last-drop", 0.1, Part.WHOLE).group("quillbyte").tenants.getFirst();
    double meanAmount = 1_400 * Math.exp(0.9 * 0.9 / 2);
    double half = 8_000 * 60 * (0.599 + 0.4 * 0.95) * meanAmount / 2;
    assertThat((double) hot.sizes[0] - hot.spent[0]).isCloseTo(half, within(half / 100));
    assertThat((double) hot.spent[0] / hot.sizes[0]).isCloseTo(0.999, within(1e-9));
  }

  @Test
  void limitsGrowByTheirScaledHistory() throws IOException {
    Tenant hot = plan("hot-split", 0.07, Part.WHOLE).group("quillbyte").tenants.getFirst();
    assertThat(hot.history).isEqualTo(350_000);
    assertThat(hot.sizes[0]).isEqualTo(1_000_000_000_350_000L);
  }

  private static RunPlan plan(String name, double scale, Part part) throws IOException {
    Workload workload = Workload.read(Path.of("../../workloads", name + ".json"));
    return new RunPlan(
        workload,
        scale,
        part,
        "run",
        0,
        0,
        new Audit(new AuditSettings(true, 0, 1, 0, AuditSettings.NEVER)));
  }
}
