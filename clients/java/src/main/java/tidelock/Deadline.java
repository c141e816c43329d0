package tidelock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.time.Instant;

/**
 * A moment on both of Java's clocks, which has passed once either says so. System.nanoTime stands
 * still while the machine is suspended, and the date can be set back.
 */
record Deadline(long nanos, Instant date) {
  /** What an endless time is cut to. Sums of a few still fit a long of nanoseconds. */
  private static final Duration ENDLESS = Duration.ofDays(20 * 365);

  /** For a time of the program's, which may be ChronoUnit.FOREVER's, or its negation. */
  static Duration bounded(Duration time) {
    if (time.compareTo(ENDLESS) > 0) {
      return ENDLESS;
    }
    return time.compareTo(ENDLESS.negated()) < 0 ? ENDLESS.negated() : time;
  }

  static Deadline now() {
    return new Deadline(System.nanoTime(), Instant.now());
  }

  Deadline plus(Duration time) {
    return new Deadline(nanos + time.toNanos(), date.plus(time));
  }

  /** Negative once it has passed. */
  Duration left() {
    return Duration.ofNanos(nanosLeft());
  }

  /** The same, with no allocation. The date is then known only to a millisecond, so round it up. */
  long nanosLeft() {
    long byDate = MILLISECONDS.toNanos(date.toEpochMilli() - System.currentTimeMillis() - 1);
    return Math.min(nanos - System.nanoTime(), byDate);
  }
}
