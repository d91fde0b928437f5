package io.tallyhall.simulation.faults;

import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.simulation.world.HarmlessVouches;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.World;
import java.util.List;
import java.util.function.Consumer;

/**
 * An operator who has started every machine that can be started, takes the rest for lost, and runs
 * whatever {@code status} advises. It sees nothing else: not which disks are old or damaged, nor
 * whether a silent node is really gone.
 */
final class Runbook {
  private static final long LOOK_EVERY = SECOND;

  /** A call to a node that dies is never answered. */
  private static final long LONGEST_CALLS = 10 * SECOND;

  private final World world;
  private final SimulatedOperator operator;
  private final HarmlessVouches vouches;
  private List<Machine> reachable = List.of();
  private boolean looking;
  private int looks;
  private int callsOpen;

  Runbook(World world, SimulatedOperator operator, HarmlessVouches vouches) {
    this.vouches = vouches;
    this.world = world;
    this.operator = operator;
  }

  /** Asks these machines in turn, until {@link #stop}. */
  void follow(List<Machine> machines) {
    reachable = machines;
    if (!looking) {
      looking = true;
      look();
    }
  }

  /** Runs the world until no call is under way, so that none meets the next faults. */
  void stop() {
    reachable = List.of();
    world.runUntil(() -> callsOpen <= 0, LONGEST_CALLS);
    callsOpen = 0;
  }

  private void look() {
    if (reachable.isEmpty()) {
      looking = false;
      return;
    }
    Machine machine = reachable.get(looks++ % reachable.size());
    call(
        machine,
        new AdminRequest.ReadStatus(),
        reply -> {
          if (reply instanceof AdminReply.Health health && reachable.contains(machine)) {
            health.unavailable().forEach(wait -> takeAdvice(machine, wait));
            health.recovering().forEach(wait -> takeAdvice(machine, wait));
            setClocksIfNoneAgree(health);
          } else if (reply instanceof AdminReply.Failed why
              && why.message().contains("older than an adoption")) {
            world.reached("emptied a disk from before an adoption");
            machine.kill();
            machine.replaceDisk(new MemoryDisk(world.newRandom().random().split()));
            machine.start();
          }
        });
    world.after(LOOK_EVERY, this::look);
  }

  /** Asks each of these machines once. */
  void setClocksIfAdvised(List<Machine> machines) {
    for (Machine asked : machines) {
      call(
          asked,
          new AdminRequest.ReadStatus(),
          reply -> {
            if (reply instanceof AdminReply.Health health
                && health.risks().stream().anyMatch(Runbook::advisesSettingClocks)) {
              world.reached("the operator set clocks that were no minority");
              machines.forEach(machine -> machine.setClockJump(0));
            }
          });
    }
  }

  private static boolean advisesSettingClocks(String risk) {
    return risk.endsWith("check the clocks") || risk.endsWith("set their clocks");
  }

  /** After a power cut everywhere, a wrong clock beside a lost machine can leave only ties. */
  private void setClocksIfNoneAgree(AdminReply.Health health) {
    if (health.unavailableRanges() == health.ranges()
        && !health.unavailable().isEmpty()
        && health.unavailable().stream()
            .allMatch(wait -> wait.waitsFor().contains("agreed time"))) {
      world.reached("the operator set the clocks");
      reachable.forEach(machine -> machine.setClockJump(0));
    }
  }

  private void takeAdvice(Machine through, AdminReply.Wait wait) {
    AdminReply.Advice advice = wait.vouch();
    if (advice == null) {
      if (wait.waitsFor().contains("damaged")) {
        world.reached("status advised no vouch beside damage");
      } else if (wait.waitsFor().contains("learner")) {
        world.reached("status advised no vouch beside a silent learner");
      }
      return;
    }
    vouches.noteOneFor(wait.range());
    call(
        through,
        advice.alone()
            ? new AdminRequest.VouchAlone(advice.node(), wait.range())
            : new AdminRequest.Vouch(advice.node(), wait.range()),
        reply -> {
          if (reply instanceof AdminReply.Vouched vouched && !vouched.changed().isEmpty()) {
            world.reached(advice.alone() ? "vouched for the survivor of two" : "vouched");
          }
        });
  }

  private void call(Machine machine, AdminRequest request, Consumer<AdminReply> then) {
    callsOpen++;
    operator.ask(
        machine,
        request,
        reply -> {
          then.accept(reply);
          callsOpen--;
        });
  }
}
