package tidelock;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;

/**
 * Whether a lease has been in doubt. One thread times the doubts of the whole process. That thread
 * allocates nothing, does no I/O and runs none of the program's code, so a doubt is raised on time
 * whatever else has run out.
 */
final class Doubt {
  private static final PriorityQueue<Doubt> TIMED =
      new PriorityQueue<>((a, b) -> Long.signum(a.nextReview - b.nextReview));
  private static Thread timer; // Guarded by TIMED.

  // Completing a future runs its callbacks, so the program never gets to attach any to `raised`.
  private final CompletableFuture<Void> raised = new CompletableFuture<>();
  private final View view = new View();
  private final Callbacks callbacks = new Callbacks(view);
  private final long longestSleep;
  private volatile Deadline due; // Null until the program has the lease.
  private volatile Trouble trouble; // Null until it is raised.
  private volatile Trouble ifUnrenewed = Trouble.NOT_RENEWED;
  private volatile long leftWhenSeen; // At the last renewal, or the timer's last review.
  private long nextReview; // Guarded by TIMED.

  /** A sleep does not count a suspension of the machine, so no sleep is longer than this. */
  Doubt(Duration longestSleep) {
    this.longestSleep = longestSleep.toNanos();
  }

  /** A client calls this before it can have a lease, so that a lack of threads shows there. */
  static void startThreads() {
    synchronized (TIMED) {
      if (timer != null) {
        return;
      }
      Callbacks.startThreads();
      Thread thread = new Thread(Doubt::keepTime, "tidelock-doubts");
      thread.setDaemon(true);
      thread.start();
      timer = thread;
    }
    // The JVM allocates when it first links a call, so the first doubt is a rehearsal.
    Doubt rehearsal = new Doubt(Duration.ofMillis(1));
    CompletableFuture<Void> heard = rehearsal.future().copy();
    rehearsal.start(Deadline.now().plus(Duration.ofMillis(2)));
    heard.join();
  }

  void start(Deadline first) {
    leftWhenSeen = first.nanosLeft();
    due = first;
    synchronized (TIMED) {
      nextReview = System.nanoTime();
      TIMED.add(this);
      LockSupport.unpark(timer);
    }
  }

  /** A renewal that is answered after the doubt fell due does not undo the doubt. */
  void postpone(Deadline later) {
    if (due != null && !review()) {
      leftWhenSeen = later.nanosLeft();
      due = later;
    }
  }

  /** Says what it will mean if the doubt falls due while this process runs. */
  void expect(Trouble why) {
    ifUnrenewed = why;
  }

  Trouble trouble() {
    return review() ? trouble : Trouble.NONE;
  }

  /** The first reason stays. */
  void raise(Trouble why) {
    if (trouble == null) {
      trouble = why;
    }
    raised.complete(null);
    callbacks.runSoon();
  }

  CompletableFuture<Void> future() {
    return review() ? CompletableFuture.completedFuture(null) : view;
  }

  private boolean review() {
    long left = due == null ? 1 : due.nanosLeft();
    if (left <= 0) {
      raise(leftWhenSeen - left >= 2 * longestSleep ? Trouble.PAUSED : ifUnrenewed);
    }
    return raised.isDone();
  }

  private static void keepTime() {
    while (true) {
      try {
        Thread.interrupted(); // An interrupt would keep this thread from sleeping.
        LockSupport.parkNanos(reviewNext());
      } catch (OutOfMemoryError inTheJvm) {
        continue; // The doubt is still first in the queue.
      }
    }
  }

  /** Returns how many nanoseconds to sleep. */
  private static long reviewNext() {
    synchronized (TIMED) {
      Doubt next = TIMED.peek();
      long now = System.nanoTime();
      if (next == null || next.nextReview - now > 0) {
        return next == null ? Long.MAX_VALUE : next.nextReview - now;
      }
      boolean isRaised = next.review();
      TIMED.poll();
      if (!isRaised) {
        next.leftWhenSeen = next.due.nanosLeft();
        next.nextReview = now + Math.min(next.longestSleep, next.leftWhenSeen);
        TIMED.add(next);
      }
      return 0;
    }
  }

  /**
   * The future that all callers share, so that polling takes no memory. No caller can complete it
   * for the others. It answers those who poll or wait even while no thread is free for callbacks.
   */
  final class View extends CompletableFuture<Void> {
    void runCallbacks() {
      super.complete(null);
    }

    @Override
    public boolean isDone() {
      return review();
    }

    @Override
    public Void get() throws InterruptedException, ExecutionException {
      return raised.get();
    }

    @Override
    public Void get(long timeout, TimeUnit unit)
        throws InterruptedException, ExecutionException, TimeoutException {
      return raised.get(timeout, unit);
    }

    @Override
    public Void join() {
      return raised.join();
    }

    @Override
    public boolean cancel(boolean interrupt) {
      return false;
    }

    @Override
    public boolean complete(Void value) {
      return false;
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
      return false;
    }

    @Override
    public CompletableFuture<Void> orTimeout(long timeout, TimeUnit unit) {
      return copy().orTimeout(timeout, unit);
    }

    @Override
    public CompletableFuture<Void> completeOnTimeout(Void value, long timeout, TimeUnit unit) {
      return copy().completeOnTimeout(value, timeout, unit);
    }
  }
}
