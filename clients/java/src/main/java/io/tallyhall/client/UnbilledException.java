package io.tallyhall.client;

import io.tallyhall.api.Request;
import java.util.List;

/** The client is closed, and these bills may not have reached the cluster. */
public final class UnbilledException extends RuntimeException {
  private final transient List<Request.Decide> bills;

  UnbilledException(List<Request.Decide> bills) {
    super("closing gave up on work that may be unbilled: " + bills);
    this.bills = List.copyOf(bills);
  }

  /** The final reports and records that the work needs. Making one twice bills once. */
  public List<Request.Decide> bills() {
    return bills;
  }
}
