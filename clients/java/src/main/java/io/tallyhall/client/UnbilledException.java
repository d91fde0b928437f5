package io.tallyhall.client;

import io.tallyhall.api.Request;
import java.util.List;

/** The client is closed, and these bills may not have reached the cluster. */
public final class UnbilledException extends RuntimeException {
  private final transient List<Bill> bills;

  UnbilledException(List<Bill> bills) {
    super("closing gave up on work that may be unbilled: " + bills);
    this.bills = List.copyOf(bills);
  }

  /** The final reports and records that the work needs. Making one twice bills once. */
  public List<Request.Decide> bills() {
    return bills.stream().map(Bill::call).toList();
  }

  /**
   * The record to make instead of one of these bills if {@link Decision#holdIsGone}. It has the
   * scope's subject, member and labels.
   */
  public Request.Decide recordFor(Request.Decide bill) {
    return bills.stream()
        .filter(each -> each.call().equals(bill))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException(bill + " is not one of these bills"))
        .asRecord();
  }
}
