package tidelock;

import java.lang.ref.Cleaner;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** A client's connections, and the one thread that serves them however many requests are open. */
final class Transport {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final int RENEWALS_PER_ANSWER = 64;
  private static final int RENEWALS_PER_SILENCE = 8;
  private static final long SILENCE_MS = 250;

  record Answer<T>(int status, T body) {}

  /** Runs the HTTP client's work and the renewals, in order, and never the program's callbacks. */
  final ScheduledThreadPoolExecutor loop = new ScheduledThreadPoolExecutor(1, work -> {
    Thread thread = new Thread(work, "tidelock-client");
    thread.setDaemon(true);
    return thread;
  });

  private final HttpClient http;
  private final HttpRequest harmless;
  private final AtomicInteger mostIdleConnections = new AtomicInteger();
  // Only the loop uses these five.
  private final Set<Runnable> turns = new LinkedHashSet<>();
  private boolean turnIsScheduled;
  private int allowance = RENEWALS_PER_ANSWER; // How many more renewals may begin unanswered.
  private Future<?> endOfSilence; // Null unless the allowance is used up.
  private long drops; // How often the idle connections were dropped.

  Transport(HttpClient.Builder settings, URI health) {
    CLEANER.register(this, loop::shutdown);
    loop.setRemoveOnCancelPolicy(true);
    loop.prestartCoreThread();
    http = settings.version(HttpClient.Version.HTTP_1_1).executor(loop).build();
    harmless = HttpRequest.newBuilder(health).build();
  }

  <T> Exchange<T> begin(HttpRequest request, BodyHandler<T> reader) {
    Exchange<T> exchange = new Exchange<>(request, reader);
    loop.execute(exchange::send);
    return exchange;
  }

  /**
   * Queues work that begins a request, unless it is queued already. The loop takes one such piece
   * in each pass over its other work. Otherwise thousands of TLS handshakes could begin together,
   * and all time out half done. Only the loop may call this.
   */
  void inTurn(Runnable work) {
    turns.add(work);
    scheduleTurn();
  }

  private void scheduleTurn() {
    if (!turnIsScheduled && !turns.isEmpty() && allowance > 0) {
      loop.execute(this::takeTurn);
      turnIsScheduled = true;
    }
  }

  private void takeTurn() {
    turnIsScheduled = false;
    Runnable work = turns.iterator().next();
    turns.remove(work);
    try {
      work.run();
    } finally {
      scheduleTurn();
    }
  }

  /**
   * For work that has its turn. While no renewal is answered, few begin. Otherwise a gateway that
   * resumed after a pause would leave the loop with a TLS handshake for every lease.
   */
  Exchange<String> beginRenewal(HttpRequest request) {
    Exchange<String> exchange = begin(request, BodyHandlers.ofString());
    exchange.answer.thenRunAsync(() -> allow(RENEWALS_PER_ANSWER), loop);
    if (allowance == 1) {
      endOfSilence = loop.schedule(() -> {
        allow(RENEWALS_PER_SILENCE);
        dropIdleConnections(); // So few renewals would take long to get past the dead ones.
      }, SILENCE_MS, TimeUnit.MILLISECONDS);
    }
    allowance--; // This comes last, so that a lack of memory cannot leave it at zero for good.
    return exchange;
  }

  private void allow(int renewals) {
    allowance = renewals;
    if (endOfSilence != null) {
      endOfSilence.cancel(false);
      endOfSilence = null;
    }
    scheduleTurn();
  }

  /**
   * Java 17 can neither empty an HttpClient's pool nor close the client, and a new client costs a
   * thread. But a request takes an idle connection in its first step, and closes it if cancelled.
   */
  private void dropIdleConnections() {
    drops++;
    for (int left = mostIdleConnections.getAndSet(0); left > 0; left--) {
      Future<?> taker = http.sendAsync(harmless, BodyHandlers.discarding());
      loop.execute(() -> taker.cancel(true));
    }
  }

  /** One request and its whole answer. Whoever begins an exchange must close it by a deadline. */
  final class Exchange<T> implements AutoCloseable {
    final HttpRequest request;
    final Deadline began = Deadline.now();
    final CompletableFuture<Answer<T>> answer = new CompletableFuture<>();
    private final BodyHandler<T> reader;
    // Only the loop uses these two.
    private CompletableFuture<?> sending;
    private long dropsWhenSent;

    private Exchange(HttpRequest request, BodyHandler<T> reader) {
      this.request = request;
      this.reader = reader;
    }

    /**
     * Whatever silenced this connection, such as a firewall that lost its table, may have silenced
     * the idle ones too. So later requests use none of those.
     */
    void reportSilence() {
      loop.execute(() -> {
        if (drops == dropsWhenSent) {
          dropIdleConnections();
        }
      });
    }

    void closeAfter(Duration time) {
      Future<?> timer = loop.schedule(this::close, time.toNanos(), TimeUnit.NANOSECONDS);
      answer.whenComplete((whole, failure) -> timer.cancel(false));
    }

    /** Closes the connection, unless the whole answer has come. */
    @Override
    public void close() {
      if (!answer.isDone() && answer.cancel(false)) {
        loop.execute(() -> {
          if (sending != null) {
            sending.cancel(true);
          }
        });
      }
    }

    private void send() {
      if (answer.isDone()) {
        return;
      }
      dropsWhenSent = drops;
      mostIdleConnections.updateAndGet(idle -> Math.max(idle - 1, 0));
      sending = http.sendAsync(request, this::read);
      sending.whenComplete((response, failure) -> {
        if (failure != null) {
          loop.execute(() -> answer.completeExceptionally(failure));
        }
      });
    }

    /** The future of sendAsync completes in the common pool, which the program's work can fill. */
    private BodySubscriber<T> read(ResponseInfo head) {
      return BodySubscribers.mapping(reader.apply(head), body -> {
        mostIdleConnections.incrementAndGet();
        answer.complete(new Answer<>(head.statusCode(), body));
        return body;
      });
    }
  }
}
