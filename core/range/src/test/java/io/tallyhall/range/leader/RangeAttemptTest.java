package io.tallyhall.range.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Party;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.SubjectKey;
import io.tallyhall.storage.KeyRecords;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class RangeAttemptTest {
  private static final Party USER = Party.of("user");
  private static final Amounts ONE = Amounts.of("tokens", 1);

  @Test
  void aKeyThatWillBeBoundIsProbedAtItsSubjectToo() {
    RangeAttempt bound = attempt(Decide.charge("w", "any", ONE).by(USER));
    RangeAttempt commit = attempt(Decide.commit("w", "held", ONE));
    RangeAttempt own = attempt(Decide.charge("w", SubjectKey.of(USER, "id"), ONE).by(USER));
    RangeAttempt plain = attempt(Decide.charge("w", "plain", ONE));

    RangeAttempt.probeFiles(new RangeAttempt[] {bound, commit, own, plain}, answeringWithKeyHigh());

    Position onward = bound.position().movedBy(USER.offsetFrom(bound.position()));
    assertThat(bound.filesRuledOutOnward()).isEqualTo(onward.keyHigh());
    assertThat(new RangeAttempt[] {bound, own, plain})
        .allMatch(it -> it.filesRuledOut() == it.position().keyHigh());
    assertThat(new RangeAttempt[] {commit, own, plain})
        .allMatch(it -> it.filesRuledOutOnward() == KeyRecords.NOTHING_RULED_OUT);
  }

  private static RangeAttempt attempt(Request request) {
    return RangeAttempt.of(request, request.position(), 0, _ -> {});
  }

  private static KeyRecords answeringWithKeyHigh() {
    InvocationHandler probe =
        (_, _, arguments) -> {
          for (int i = 0; i < (int) arguments[1]; i++) {
            ((long[]) arguments[2])[i] = ((Position[]) arguments[0])[i].keyHigh();
          }
          return null;
        };
    return (KeyRecords)
        Proxy.newProxyInstance(
            KeyRecords.class.getClassLoader(), new Class<?>[] {KeyRecords.class}, probe);
  }
}
