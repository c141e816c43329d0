package tidelock;

import java.time.Duration;

/**
 * What to ask for.
 *
 * @param ttl how long the lease lasts unless it is renewed
 * @param maxWait how long to wait in line
 * @param limit the most holders, this one included, that may share the name
 * @param value up to 256 bytes for others to read
 * @param autoRenew whether the lease renews itself until it is released
 */
public record Terms(Duration ttl, Duration maxWait, int limit, String value, boolean autoRenew) {
  /** Any wait is allowed, however long. */
  public Terms {
    ttl = Deadline.bounded(ttl);
    maxWait = Deadline.bounded(maxWait);
  }

  /** An exclusive lease that renews itself, if it can be had at once. */
  public static Terms ofTtl(Duration ttl) {
    return new Terms(ttl, Duration.ZERO, 1, "", true);
  }

  public Terms waiting(Duration time) {
    return new Terms(ttl, time, limit, value, autoRenew);
  }

  public Terms sharedAmong(int holders) {
    return new Terms(ttl, maxWait, holders, value, autoRenew);
  }

  public Terms withValue(String text) {
    return new Terms(ttl, maxWait, limit, text, autoRenew);
  }

  public Terms withoutRenewal() {
    return new Terms(ttl, maxWait, limit, value, false);
  }
}
