import io.tallyhall.api.Amounts;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.CommandRows;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.HoldTerms;
import io.tallyhall.range.leader.RangeAttempt;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.List;

/**
 * A Java agent that turns a release into one with bugs. The ledger throws after it has applied a
 * charge of the workspace "victim" under one of the agent's comma-separated keys, and a leader
 * throws instead of answering one under the key "no-answer". With the key "unreadable", no stored
 * state with that workspace can be read. The holds of the workspace "unswept" cannot be swept.
 */
public final class PlantedBug implements ClassFileTransformer {
  private static final ClassDesc SELF = ClassDesc.of("PlantedBug");
  private static final MethodTypeDesc HOOK =
      MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_Object);
  private static List<String> keys = List.of();

  public static void premain(String argument, Instrumentation jvm) {
    keys = List.of(argument.split(","));
    jvm.addTransformer(new PlantedBug());
  }

  public static void applied(Object rows) {
    if (((CommandRows) rows).lastCommand() instanceof Command.Admit charge) {
      for (String key : keys) {
        var planted = Request.Decide.charge("victim", key, Amounts.of("t", 1));
        if (charge.position().equals(planted.position())) {
          throw new AssertionError("planted in apply");
        }
      }
    }
  }

  public static void answering(Object attempt) {
    if (((RangeAttempt) attempt).request() instanceof Request.Decide call
        && call.key().equals("no-answer")) {
      throw new IllegalStateException("planted in an answer");
    }
  }

  public static void read(Object account) {
    if (keys.contains("unreadable") && ((Account) account).name().equals("victim")) {
      throw new IllegalStateException("planted in a stored state");
    }
  }

  public static void sweeping(Object hold) {
    if (((HoldTerms) hold).position().firstOfWorkspace().equals(Position.home("unswept"))) {
      throw new IllegalStateException("planted in a sweep");
    }
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
    return switch (name) {
      case "io/tallyhall/ledger/CommandRows" -> change(bytes, "applyNext", beforeReturn());
      case "io/tallyhall/range/calls/KeyCalls" -> change(bytes, "answer", atStart("answering"));
      case "io/tallyhall/range/calls/HoldSweeper" ->
          change(bytes, "submitEnd", atStart("sweeping"));
      case "io/tallyhall/ledger/budget/AccountCodec" -> change(bytes, "read", withResult());
      case null, default -> null;
    };
  }

  private static CodeTransform beforeReturn() {
    return (code, element) -> {
      if (element instanceof ReturnInstruction) {
        code.aload(0).invokestatic(SELF, "applied", HOOK);
      }
      code.with(element);
    };
  }

  private static CodeTransform withResult() {
    return (code, element) -> {
      if (element instanceof ReturnInstruction) {
        code.dup().invokestatic(SELF, "read", HOOK);
      }
      code.with(element);
    };
  }

  private static CodeTransform atStart(String hook) {
    boolean[] planted = {false};
    return (code, element) -> {
      if (!planted[0]) {
        planted[0] = true;
        code.aload(1).invokestatic(SELF, hook, HOOK);
      }
      code.with(element);
    };
  }

  private static byte[] change(byte[] bytes, String method, CodeTransform edit) {
    ClassFile files = ClassFile.of();
    return files.transformClass(
        files.parse(bytes),
        ClassTransform.transformingMethodBodies(
            each -> each.methodName().equalsString(method), edit));
  }
}
