package tidelock;

/**
 * Checks that a client's tokens rise. Once one has not, no later grant is believed: the tokens of a
 * cluster that has lost writes soon pass the old ones, while the forgotten holders still work.
 */
final class TokenOrder {
  private long highest;
  private boolean broken;

  static TidelockException refusal() {
    return new TidelockException("stale_grant", false,
        "the cluster has issued a token that is not above an earlier one, so it has lost saved "
            + "writes; tell an operator, and make a new Client after accept-loss or restore");
  }

  /** The token that a grant must exceed, if it is asked for now. */
  synchronized long floor() throws TidelockException {
    if (broken) {
      throw refusal();
    }
    return highest;
  }

  synchronized boolean admit(long token, long floor) {
    broken |= token <= floor;
    highest = Math.max(highest, token);
    return !broken;
  }

  /** A gateway checks tokens too, and the next request may go to one that has seen nothing. */
  synchronized void note(TidelockException failure) {
    broken |= failure.is("stale_grant");
  }
}
