import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.client.RefusedException;
import io.tallyhall.client.Reservation;
import io.tallyhall.client.TallyhallClient;
import java.time.Duration;
import java.util.Locale;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;

/** Charges and streams until its input ends, and prints each piece of work that must be billed. */
record Program(TallyhallClient client, String workspace) {
  public static void main(String[] arguments) throws InterruptedException {
    var end = CompletableFuture.supplyAsync(new Scanner(System.in)::hasNext);
    try (var client = TallyhallClient.connect(arguments[0].split(","))) {
      for (int turn = 0; !end.isDone(); turn++) {
        new Program(client, arguments[1]).takeTurn("call " + turn);
      }
    }
  }

  private void takeTurn(String key) throws InterruptedException {
    LimitSpec spec = LimitSpec.of("tokens", PeriodKind.LIFETIME);
    print("put", client.putLimit(workspace, "tokens", spec, 1_000_000_000));
    print("read", client.send(new Request.ReadUsage(workspace, null)));
    Answer answer;
    do {
      answer = client.charge(workspace, key, Amounts.of("calls", 1)).answer();
    } while (answer instanceof Answer.Retry);
    print("charge", answer);
    try {
      client.withStreamReservation(
          workspace, Amounts.of("tokens", 3), Duration.ofSeconds(1), Program::stream);
      System.out.println("scope ok");
    } catch (RefusedException refused) {
      print("scope", refused.decision().answer());
    }
  }

  private static Reservation stream(Reservation hold) throws InterruptedException {
    for (int token = 0; token < 5; token++) {
      hold.use("tokens", 1);
      System.out.println("token " + hold.key());
      Thread.sleep(100);
    }
    return hold;
  }

  private static void print(String call, Answer answer) {
    System.out.println(call + " " + answer.status().name().toLowerCase(Locale.ROOT));
  }
}
