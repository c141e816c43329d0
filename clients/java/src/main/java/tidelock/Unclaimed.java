package tidelock;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The calls that may have spent a handle or a ticket, and whose results no caller has taken. A call
 * that asks for the same again goes on from the step at which the earlier one stopped.
 */
final class Unclaimed {
  /** The body has no condition, since a retry may come under another. */
  record Request(String path, Map<String, ?> body) {}

  /**
   * Belief counts from the first send of a key, whichever call made it. The conditions are those of
   * its calls, the latest first, with null for none.
   */
  record Key(String text, Deadline firstSent, List<Condition> conditions) {
    Key under(Condition condition) {
      return new Key(text, firstSent,
          Stream.concat(Stream.of(condition), conditions.stream()).distinct().toList());
    }
  }

  /** The key is null until it is sent. The floor is the client's from before the first call. */
  record Step(Request request, Key key, long tokenFloor) {}

  private static final int MAX_CALLS = 16_384;

  private final Map<Request, Step> steps = new LinkedHashMap<>(); // By their calls' first requests.
  private final Set<Request> underWay = new HashSet<>();

  /**
   * Waits until no call for the same is under way, since one that has just been interrupted may
   * have yet to leave. Returns null if no step was left.
   */
  synchronized Step enter(Request first) throws InterruptedException {
    while (!underWay.add(first)) {
      wait();
    }
    return steps.remove(first);
  }

  /** The step is null if the call leaves nothing. */
  synchronized void leave(Request first, Step step) {
    if (step != null) {
      steps.put(first, step);
    }
    if (steps.size() > MAX_CALLS) {
      steps.remove(steps.keySet().iterator().next());
    }
    underWay.remove(first);
    notifyAll();
  }
}
