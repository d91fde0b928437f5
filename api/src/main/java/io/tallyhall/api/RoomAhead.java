package io.tallyhall.api;

/**
 * The room under a limit's name from an instant until that name's next entry, once its open holds
 * have ended.
 */
public record RoomAhead(String name, String meter, long fromMs, long room) {
  /** From then on that name is not known to deny anything. */
  public static RoomAhead unbounded(String name, String meter, long fromMs) {
    return new RoomAhead(name, meter, fromMs, Rules.MAX_AMOUNT);
  }
}
