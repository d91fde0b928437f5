import io.tallyhall.api.Amounts;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.client.TallyhallClient;

class Charge {
  public static void main(String[] arguments) {
    try (var client = TallyhallClient.connect(arguments[0])) {
      client.putLimit("java", "tokens", LimitSpec.of("tokens", PeriodKind.LIFETIME), 10);
      System.out.println(client.charge("java", Amounts.of("tokens", 7)).answer().status());
    }
  }
}
