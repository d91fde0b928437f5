package io.tallyhall.bench.run;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.audit.history.Finding;
import io.tallyhall.audit.history.Promise;
import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.load.UnmeasuredCall;
import io.tallyhall.bench.plan.RunPlan;
import io.tallyhall.bench.workload.Event;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Customers beside the measured load, who change plans, get credit, lose it, and spend it. Each
 * makes one call at a time, so a {@link Wallet} gives every answer.
 */
final class CustomersEvent {
  private static final String METER = "tokens";
  private static final long TIMEOUT_MS = 60_000;
  private static final long PAUSE_MS = 20;
  private static final List<Plan> PLANS =
      List.of(plan("bench-small", 4_000, 1_500), plan("bench-large", 12_000, 30_000));

  private final Event.Customers event;
  private final TargetCluster cluster;
  private final RunPlan plan;
  private final Generator generator;
  private final EventLog eventLog;

  CustomersEvent(
      Event.Customers event,
      TargetCluster cluster,
      RunPlan plan,
      Generator generator,
      EventLog eventLog) {
    this.event = event;
    this.cluster = cluster;
    this.plan = plan;
    this.generator = generator;
    this.eventLog = eventLog;
  }

  void run() throws IOException, InterruptedException {
    long endMs = nowMs() + Math.round(event.forS() * 1_000);
    SplittableRandom random = new SplittableRandom(plan.workload.seed());
    try (BlockingClient client = new BlockingClient(cluster.clientSettings(), TIMEOUT_MS);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      PLANS.forEach(each -> expect(PlanView.class, client, PlanChange.put(each, false, 0)));
      List<Customer> customers =
          IntStream.range(0, event.count())
              .mapToObj(
                  i -> new Customer(client, random.split(), i % 2 == 0 ? event.ways() : 1, endMs))
              .toList();
      for (Future<?> customer : threads.invokeAll(customers)) {
        if (customer.state() == Future.State.FAILED) {
          throw new IOException(customer.exceptionNow().getMessage(), customer.exceptionNow());
        }
      }
    }
  }

  private long nowMs() {
    return plan.epochMs(generator.now() / 1e9);
  }

  private static Plan plan(String name, long size, long rollover) {
    return Plan.of(
        name,
        new PlanLimit(METER, LimitSpec.of(METER, PeriodKind.MINUTE).withRollover(rollover), size));
  }

  private static <T> T expect(Class<T> kind, BlockingClient client, Request request) {
    Answer answer = client.ask(request);
    if (!kind.isInstance(answer)) {
      throw UnmeasuredCall.failure(request, answer);
    }
    return kind.cast(answer);
  }

  /**
   * A change's answer has no time. If an expiry or a period's end raced it, a new workspace goes
   * on.
   */
  private final class Customer implements Callable<Boolean> {
    private final BlockingClient client;
    private final SplittableRandom random;
    private final int ways;
    private final long endMs;
    private String workspace = "";
    private int grants;
    private int keys;

    Customer(BlockingClient client, SplittableRandom random, int ways, long endMs) {
      this.client = client;
      this.random = random;
      this.ways = ways;
      this.endMs = endMs;
    }

    @Override
    public Boolean call() throws IOException, InterruptedException {
      while (nowMs() < endMs) {
        Wallet wallet = signUp();
        boolean known = racedNothing(wallet, 0);
        if (known && ways > 1) {
          cluster.post("/v1/admin/split", Map.of("workspace", workspace, "ways", ways));
        }
        while (known && nowMs() < endMs) {
          Thread.sleep(PAUSE_MS);
          known = random.nextInt(10) > 0 ? charge(wallet) : change(wallet);
        }
      }
      return true;
    }

    private Wallet signUp() {
      workspace = plan.runName + "-customer-" + UUID.randomUUID();
      grants = 0;
      long anchorMs =
          nowMs() + 1_000 + random.nextLong(Math.clamp((endMs - nowMs()) / 2, 1, 5_000));
      Plan first = PLANS.get(random.nextInt(PLANS.size()));
      put(
          WorkspaceEdit.NONE
              .onPlan(first.name())
              .anchoredAt(new WorkspaceEdit.Anchor(anchorMs, "UTC")));
      return new Wallet(first.limits().getFirst(), anchorMs);
    }

    /** Some ask for just more than there is, and some for all of it. */
    private boolean charge(Wallet wallet) {
      int draw = random.nextInt(200);
      long amount = draw < 40 ? wallet.room() + draw % 2 : random.nextLong(50);
      Amounts amounts = Amounts.of(METER, Math.max(1, amount));
      boolean checks = draw > 0 && draw < 40 && draw % 2 == 0;
      Request request =
          checks
              ? Request.Decide.check(workspace, amounts)
              : Request.Decide.charge(workspace, "k" + ++keys, amounts);
      Answer answer = client.ask(request);
      long decidedAtMs =
          switch (answer) {
            case Answer.Allowed allowed -> allowed.decidedAtMs();
            case Answer.Denied denied -> denied.decidedAtMs();
            default -> throw UnmeasuredCall.failure(request, answer);
          };
      wallet.passTo(decidedAtMs);
      boolean allowed = answer instanceof Answer.Allowed;
      if (wallet.hasPassedAnEndSince(decidedAtMs)) {
        return false;
      } else if (allowed != (amounts.get(METER) <= wallet.room())) {
        return report(allowed ? Promise.P5 : Promise.P8, request + " got " + answer, wallet);
      }
      wallet.spend(allowed && !checks ? amounts.get(METER) : 0);
      return true;
    }

    private boolean change(Wallet wallet) {
      long beganMs = timeAtHome();
      wallet.passTo(beganMs);
      int draw = random.nextInt(4);
      if (draw == 0) {
        Plan next = PLANS.get(random.nextInt(PLANS.size()));
        put(WorkspaceEdit.NONE.onPlan(next.name()));
        wallet.changeTo(next.limits().getFirst());
      } else if (draw == 1 && grants > 0) {
        return takeBack(wallet, "g" + Math.max(1, grants - random.nextInt(3)), beganMs);
      } else {
        long expiresAtMs =
            random.nextBoolean() ? Answer.NEVER : nowMs() + random.nextLong(500, 5_000);
        var grant =
            new Request.Grant(
                workspace, METER, "g" + ++grants, random.nextLong(1, 1_500), expiresAtMs);
        Answer answer = client.ask(grant);
        if (answer.status() == Status.INVALID && expiresAtMs != Answer.NEVER) {
          return false;
        } else if (answer.status() != Status.GRANTED) {
          throw UnmeasuredCall.failure(grant, answer);
        }
        wallet.grant(grant.key(), grant.amount(), expiresAtMs);
      }
      return racedNothing(wallet, beganMs);
    }

    private boolean takeBack(Wallet wallet, String key, long beganMs) {
      var answer =
          expect(Answer.TakenBack.class, client, new Request.TakeBack(workspace, METER, key));
      if (!racedNothing(wallet, beganMs)) {
        return false;
      }
      long unspent = wallet.takeBack(key);
      return answer.replayed()
          || answer.amount() == unspent
          || report(
              Promise.API, "%s had %d left, but got %s".formatted(key, unspent, answer), wallet);
    }

    private boolean racedNothing(Wallet wallet, long beganMs) {
      wallet.passTo(timeAtHome());
      return !wallet.hasPassedAnEndSince(beganMs);
    }

    private long timeAtHome() {
      Request forTheTime = Request.Decide.check(workspace, Amounts.of(METER, 0));
      return expect(Answer.Allowed.class, client, forTheTime).decidedAtMs();
    }

    private void put(WorkspaceEdit edit) {
      var put = new WorkspaceChange.Put(edit, null);
      expect(
          WorkspaceView.class,
          client,
          new WorkspaceChange(workspace, put, ChangeTerms.of(random.nextLong())));
    }

    private boolean report(Promise promise, String problem, Wallet wallet) {
      eventLog.findings.add(new Finding(promise, workspace, problem + ", beside " + wallet));
      return false;
    }
  }
}
