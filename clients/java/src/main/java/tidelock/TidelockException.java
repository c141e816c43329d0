package tidelock;

/** A call that failed. */
public final class TidelockException extends Exception {
  private static final long serialVersionUID = 1;

  private final String code;
  private final boolean outcomeUnknown;
  /** The key of the request that a gateway refused. Null in what a program is thrown. */
  final transient String bearer;

  TidelockException(String code, boolean outcomeUnknown, String message) {
    this(code, outcomeUnknown, message, null);
  }

  TidelockException(String code, boolean outcomeUnknown, String message, String bearer) {
    super(message);
    this.bearer = bearer;
    this.code = code;
    this.outcomeUnknown = outcomeUnknown;
  }

  /** One of the gateway's codes, such as "busy" or "gone"; or "too_late" for an expired grant. */
  public String code() {
    return code;
  }

  /** Whether the call may have taken effect, or may yet. */
  public boolean outcomeUnknown() {
    return outcomeUnknown;
  }

  boolean is(String other) {
    return code.equals(other);
  }
}
