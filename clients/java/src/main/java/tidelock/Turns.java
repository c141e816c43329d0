package tidelock;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * A queue of work that begins requests. Its loop takes one piece in each pass over its other work.
 * Otherwise thousands of TLS handshakes could begin together, and all time out half done. Only the
 * loop may use this.
 */
final class Turns {
  private final Executor loop;
  private final BooleanSupplier mayBegin;
  private final Set<Runnable> queue = new LinkedHashSet<>();
  private boolean isScheduled;

  Turns(Executor loop, BooleanSupplier mayBegin) {
    this.loop = loop;
    this.mayBegin = mayBegin;
  }

  /** Does nothing if this work is queued already. */
  void add(Runnable work) {
    queue.add(work);
    resume();
  }

  void resume() {
    if (!isScheduled && !queue.isEmpty() && mayBegin.getAsBoolean()) {
      loop.execute(this::takeOne);
      isScheduled = true;
    }
  }

  private void takeOne() {
    isScheduled = false;
    Runnable work = queue.iterator().next();
    queue.remove(work);
    try {
      work.run();
    } finally {
      resume();
    }
  }
}
