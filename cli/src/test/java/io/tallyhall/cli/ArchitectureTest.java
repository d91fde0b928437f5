package io.tallyhall.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.ledger.earlier.Version1;
import io.tallyhall.platform.Zones;
import io.tallyhall.range.periods.NodeCalendar;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dependencies point inward, and the logic touches the world only through what it is given. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.tallyhall");

  private static final String[] LOGIC =
      packages(
          "api wire routing platform raft storage ledger restore replication range cluster node");

  /** Calls whose result differs between two runs of one seed. */
  private static final Pattern UNREPEATABLE =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|getenv|getProperty|identityHashCode)\\(.*",
              "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
              "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
              "java\\.util\\.random\\.RandomGenerator\\.(getDefault|of)\\(.*",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\.lang\\.Math\\.random\\(\\)",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              ".*\\.parallel(Stream)?\\(\\)"));

  /** Calls whose result depends on the JDK's zone table or on the machine's locale. */
  private static final Pattern LOCAL =
      Pattern.compile(
          String.join(
              "|",
              "java\\.time\\.ZoneId\\.(of|getAvailableZoneIds)\\(.*",
              "java\\.time\\.ZonedDateTime\\.parse\\(.*",
              "java\\.time\\.zone\\.ZoneRulesProvider\\..*",
              "java\\.util\\.(TimeZone|(Gregorian)?Calendar)\\..*",
              "java\\.util\\.Locale\\.getDefault\\(.*",
              "java\\.lang\\.String\\.to(Lower|Upper)Case\\(\\)",
              "java\\.text\\..*"));

  @ParameterizedTest
  @CsvSource({
    "api, ''",
    "wire, api",
    "routing, api",
    "transport, api wire routing",
    "files, ''",
    "client, api routing transport",
    "platform, api",
    "raft, api",
    "storage, api platform",
    "ledger, api",
    "restore, api ledger",
    "replication, api platform raft storage",
    "range, api platform raft storage ledger replication",
    "cluster, api wire routing platform raft storage replication",
    "node, api wire routing platform raft storage ledger replication range cluster",
    "server, api wire routing transport files platform storage range cluster node",
    "audit, api",
    "bench, api wire routing transport files audit"
  })
  void aModuleUsesOnlyThoseInsideIt(String module, String inner) {
    noClasses()
        .that()
        .resideInAnyPackage(packages(module))
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("io.tallyhall..")
                .and(
                    JavaClass.Predicates.resideOutsideOfPackages(
                        packages((module + " " + inner).strip()))))
        .check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource({
    "command, state rules earlier",
    "state, rules earlier",
    "rules, earlier",
    "budget, command state rules earlier"
  })
  void aLayerOfTheLedgerKnowsNoneAboveIt(String layer, String above) {
    Stream<String> parts = Stream.of(above.split(" ")).map(name -> "io.tallyhall.ledger." + name);
    noClasses()
        .that()
        .resideInAPackage("io.tallyhall.ledger." + layer)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            Stream.concat(Stream.of("io.tallyhall.ledger"), parts).toArray(String[]::new))
        .check(CLASSES);
  }

  @Test
  void onlyTheDecodingOfEntriesAndImagesKnowsEarlierFormats() {
    String earlier = Version1.class.getPackageName();
    assertThat(
            CLASSES.getPackage(earlier).getClassDependenciesToThisPackage().stream()
                .map(dependency -> dependency.getOriginClass().getName())
                .map(name -> name.replaceAll(".*\\.|\\$.*", "")))
        .containsOnly(
            // These make a ledger, or decode an entry or an image for one.
            "Ledger",
            "LedgerImage",
            "LedgerMerge",
            "StepBatch",
            "RangeMachine",
            "ReplicaExport",
            "ExportSource",
            "ImageMerger",
            // These give version 1 the node's calendar.
            "NodeCalendar",
            "RangeMachines");
  }

  @Test
  void todaysRulesAskForNoFormatBefore8() {
    List<String> checks = List.of("isUpgraded", "usesFormat6", "usesFormat7", "entryVersion");
    noClasses()
        .that()
        .resideInAPackage("io.tallyhall.ledger.rules")
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "it tells earlier formats apart", access -> checks.contains(access.getName())))
        .check(CLASSES);
  }

  @Test
  void modulesFormNoCycle() {
    slices().matching("io.tallyhall.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void packagesFormNoCycle() {
    slices().matching("io.tallyhall.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void theLogicHasNoSocketsFilesOrThreads() {
    noClasses()
        .that()
        .resideInAnyPackage(LOGIC)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            String.join(
                "|",
                "(io\\.netty|java\\.net|javax\\.net|java\\.nio\\.file|java\\.nio\\.channels)\\..*",
                "java\\.io\\.(File|RandomAccessFile).*",
                "java\\.lang\\.(Thread|Process|ProcessBuilder)",
                "java\\.util\\.Timer",
                "java\\.util\\.concurrent\\.(.*Executor.*|ForkJoin.*|CompletableFuture|ThreadLocalRandom)",
                "java\\.security\\.SecureRandom"))
        .check(CLASSES);
  }

  @Test
  void theLogicReadsNoSystemClockAndNoUnseededRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(LOGIC)
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "the result is unrepeatable",
                access -> UNREPEATABLE.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
  }

  @Test
  void theLogicReadsNeitherTheJdksZonesNorItsLocale() {
    noClasses()
        .that()
        .resideInAnyPackage(LOGIC)
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "the result differs between machines",
                access -> LOCAL.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
  }

  /** The ledger cannot see the platform, so it could only be handed zone rules or a calendar. */
  @Test
  void applyReachesZoneRulesOnlyForVersion1() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("ledger"))
        .should()
        .dependOnClassesThat()
        .resideInAPackage("java.time..")
        .check(CLASSES);
    // A backup notes which edition of the rules a node has, and reads none of them.
    assertThat(callersOf(Zones.class)).containsExactly("BackupService", "NodeCalendar");
    assertThat(callersOf(Zones.class, name -> !name.equals("edition")))
        .containsExactly("NodeCalendar");
    assertThat(callersOf(NodeCalendar.class)).containsExactly("PeriodOpener");
    assertThat(callersOf(Version1.LocalCalendar.class)).containsExactly("Version1");
    assertThat(callersOf(Version1.class)).containsExactly("RangeMachine", "StepBatch");
  }

  /** All others ask what a limit does, and so serve a new kind as they are. */
  @Test
  void fewClassesAskWhichKindALimitIs() {
    // Limit and ChangeRule compare two specs, and LimitSet finds those that refuse a charge.
    assertThat(callersOf(LimitSpec.class, List.of("soft", "sliding", "isConcurrent")::contains))
        .containsExactly(
            "ChangeRule", "Field", "Limit", "LimitKind", "LimitSet", "PlanLimit", "PutLimit");
  }

  @Test
  void theLogicHasNoStaticVariables() {
    fields()
        .that()
        .areStatic()
        .and()
        .areDeclaredInClassesThat()
        .resideInAnyPackage(LOGIC)
        .should()
        .beFinal()
        .check(CLASSES);
  }

  /** The classes of the logic that call or refer to one of that type's methods. */
  private static List<String> callersOf(Class<?> type) {
    return callersOf(type, _ -> true);
  }

  private static List<String> callersOf(Class<?> type, Predicate<String> methodName) {
    return CLASSES.get(type).getMethods().stream()
        .filter(method -> methodName.test(method.getName()))
        .flatMap(method -> method.getAccessesToSelf().stream())
        .map(JavaAccess::getOriginOwner)
        .filter(JavaClass.Predicates.resideInAnyPackage(LOGIC))
        .filter(caller -> !caller.isEquivalentTo(type))
        .map(JavaClass::getSimpleName)
        .distinct()
        .sorted()
        .toList();
  }

  private static String[] packages(String modules) {
    return Stream.of(modules.split(" "))
        .map(module -> "io.tallyhall." + module + "..")
        .toArray(String[]::new);
  }
}
