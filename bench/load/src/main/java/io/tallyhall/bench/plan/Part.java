package io.tallyhall.bench.plan;

/** Which of several generator processes this is, counted from 1. */
public record Part(int number, int of) {
  public static final Part WHOLE = new Part(1, 1);

  public Part {
    if (number < 1 || number > of || of > 4_096) {
      throw new IllegalArgumentException("a part is i/n, with 1 <= i <= n <= 4096");
    }
  }

  public static Part parse(String text) {
    if (!text.matches("\\d{1,4}/\\d{1,4}")) {
      throw new IllegalArgumentException("a part is i/n, such as 2/8");
    }
    int slash = text.indexOf('/');
    return new Part(
        Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
  }

  /** The first part also does whatever must be done once. */
  public boolean first() {
    return number == 1;
  }

  @Override
  public String toString() {
    return number + "/" + of;
  }
}
