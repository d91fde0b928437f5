package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A change of a ledger's state that bypasses its log would make the replicas differ. */
class LedgerAccessTest {
  private static final String LEDGER = "io.tallyhall.ledger";

  /** Those that return something. Every other mutator is void. */
  private static final Set<String> MUTATORS =
      Set.of("edit", "editVerdicts", "asOf", "split", "cut", "tryCharge", "records");

  @Test
  void aNodeChangesTheStateOnlyThroughTheLog() {
    JavaClasses node =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages(
                LEDGER, "io.tallyhall.range", "io.tallyhall.node", "io.tallyhall.server");

    assertThat(
            node.getPackage(LEDGER + ".state").getClasses().stream()
                .flatMap(part -> part.getMethods().stream())
                .filter(LedgerAccessTest::mutates)
                .flatMap(method -> method.getAccessesToSelf().stream())
                .filter(call -> !call.getOriginOwner().getPackageName().startsWith(LEDGER))
                .map(call -> call.getOrigin().getOwner().getSimpleName() + " " + call.getName()))
        // A mark of loss is applied from the log too, but comes with a term and not a command.
        .containsOnly("RangeMachine note");
  }

  private static boolean mutates(JavaMethod method) {
    String name = method.getName();
    return MUTATORS.contains(name)
        || (method.getRawReturnType().isEquivalentTo(void.class) && !name.startsWith("scan"));
  }
}
