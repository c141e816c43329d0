package tidelock;

/** Why a lease fell into doubt. */
public enum Trouble {
  /** It has not, or the program gave it up first. */
  NONE,
  REVOKED,
  PREEMPTED,
  /** Its renewals had no answer in time: the network, the gateway or the service failed. */
  CUT_OFF,
  /** This process did not run for a quarter of the TTL, or its machine slept. */
  PAUSED,
  /** Its renewals were refused, since the key or its right has ended. */
  DENIED,
  /** The program did not renew it. */
  NOT_RENEWED,
  /** Somebody adopted or released it with its handle. */
  TAKEN_OVER
}
