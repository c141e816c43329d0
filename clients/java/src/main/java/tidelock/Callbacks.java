package tidelock;

/**
 * What the program wants run when one lease falls in doubt. Threads stand ready for that. A
 * callback may block, so the last free thread starts another before it runs one.
 */
final class Callbacks {
  private static final int STANDING_THREADS = 3;

  // The queue is linked through its members, so that joining it allocates nothing.
  private static final Object QUEUE = new Object();
  private static Callbacks first;
  private static Callbacks last;
  private static int freeThreads;

  private final Doubt.View future;
  private Callbacks next;
  private boolean wasQueued;

  Callbacks(Doubt.View future) {
    this.future = future;
  }

  static void startThreads() {
    for (int i = 0; i < STANDING_THREADS; i++) {
      startThread();
    }
  }

  void runSoon() {
    synchronized (QUEUE) {
      if (wasQueued) {
        return;
      }
      wasQueued = true;
      if (first == null) {
        first = this;
      } else {
        last.next = this;
      }
      last = this;
      QUEUE.notify();
    }
  }

  private static void startThread() {
    Thread thread = new Thread(Callbacks::serve, "tidelock-callbacks");
    thread.setDaemon(true);
    thread.start();
  }

  private static void serve() {
    while (true) {
      Callbacks taken;
      boolean wasLastFree;
      synchronized (QUEUE) {
        if (freeThreads == STANDING_THREADS) {
          return;
        }
        freeThreads++;
        taken = take();
        wasLastFree = --freeThreads == 0;
      }
      try {
        if (wasLastFree && taken.future.getNumberOfDependents() > 0) {
          startThread();
        }
      } catch (OutOfMemoryError noThread) {
        // The threads that there are go on serving the queue.
      }
      Thread.interrupted(); // An earlier callback may have interrupted its own thread.
      try {
        taken.future.runCallbacks();
      } catch (OutOfMemoryError unrecorded) {
        // A callback failed, and its future had no room for the exception.
      }
    }
  }

  private static Callbacks take() {
    while (first == null) {
      try {
        QUEUE.wait();
      } catch (InterruptedException byACallback) {
        continue;
      }
    }
    Callbacks taken = first;
    first = taken.next;
    taken.next = null;
    return taken;
  }
}
