package io.tallyhall.checkout;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** Covers the modules that a release leaves out, which the cli's architecture test cannot see. */
class PackageCyclesTest {
  @Test
  void packagesFormNoCycle() {
    slices()
        .matching("io.tallyhall.(**)")
        .should()
        .beFreeOfCycles()
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.tallyhall.simulation", "io.tallyhall.keybench"));
  }
}
