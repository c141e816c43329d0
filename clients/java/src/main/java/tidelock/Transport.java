package tidelock;

import java.lang.ref.Cleaner;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A pool of connections, and the one thread that serves them however many requests are open. */
final class Transport {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final int RENEWALS_PER_ANSWER = 64;
  private static final int RENEWALS_PER_SILENCE = 8;
  private static final long SILENCE_MS = 250;
  private static final long SLOW_LOOKUP_MS = 50;

  record Answer<T>(int status, T body) {}

  /** Runs the HTTP client's work and the renewals, in order, and never the program's callbacks. */
  final ScheduledThreadPoolExecutor loop = startThread("tidelock-client", this);

  private final HttpClient.Builder settings;
  private final HostName host; // Null if this client looks no name up.
  private final HttpRequest harmless;
  private final AtomicInteger mostIdleConnections = new AtomicInteger();
  private volatile HttpClient http;
  private volatile Thread selector; // Null if this JDK names it otherwise.
  private volatile long latestAnswerNanos; // How long the latest answer took.
  // Only the loop uses these six.
  private int allowance = RENEWALS_PER_ANSWER; // How many more renewals may begin unanswered.
  private final Turns renewals = new Turns(loop, () -> allowance > 0);
  private final Turns calls = new Turns(loop, () -> true);
  private final Turns waits = new Turns(loop, () -> true);
  private Future<?> endOfSilence; // Null unless the allowance is used up.
  private long drops; // How often the idle connections were dropped.

  /** `base` ends with /v1/. */
  Transport(HttpClient.Builder settings, URI base, HostName host) {
    this.settings = settings;
    this.host = host;
    harmless = HttpRequest.newBuilder(base.resolve("get?name=x")).build(); // It has no key.
    buildClient();
  }

  /** The thread ends once its owner has been collected. */
  static ScheduledThreadPoolExecutor startThread(String name, Object owner) {
    ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(1, work -> {
      Thread thread = new Thread(work, name);
      thread.setDaemon(true);
      return thread;
    });
    CLEANER.register(owner, executor::shutdown);
    executor.setRemoveOnCancelPolicy(true);
    executor.prestartCoreThread();
    return executor;
  }

  /**
   * An OutOfMemoryError can end an HttpClient's own thread. That client then ignores all requests,
   * and nothing but the thread shows it.
   */
  private void buildClient() {
    synchronized (settings) {
      settings.version(HttpClient.Version.HTTP_1_1);
      http = host == null ? settings.executor(loop).build() : host.build(settings, loop);
    }
    String name = http.toString().replaceFirst(".*\\((\\d+)\\)", "HttpClient-$1-SelectorManager");
    Thread[] threads = new Thread[2 * Thread.activeCount() + 64];
    selector = Arrays.stream(threads, 0, Thread.enumerate(threads))
                   .filter(thread -> thread.getName().equals(name))
                   .findAny()
                   .orElse(null);
  }

  <T> Exchange<T> begin(HttpRequest request, BodyHandler<T> reader) {
    return new Exchange<>(request, reader).sendIn(calls);
  }

  /** Waits in line have a queue of their own, so a crowd of them delays no brief call. */
  <T> Exchange<T> beginWait(HttpRequest request, BodyHandler<T> reader) {
    return new Exchange<>(request, reader).sendIn(waits);
  }

  /** How long a request that does not wait can be unanswered before its connection is suspect. */
  Duration patience() {
    return Duration.ofMillis(SILENCE_MS).plusNanos(2 * latestAnswerNanos);
  }

  /** Queues work that may begin a renewal. Only the loop may call this. */
  void inTurn(Runnable work) {
    renewals.add(work);
  }

  /**
   * For work that has its turn. While no renewal is answered, few begin. Otherwise a gateway that
   * resumed after a pause would leave the loop with a TLS handshake for every lease.
   */
  Exchange<String> beginRenewal(HttpRequest request) {
    Exchange<String> exchange = new Exchange<>(request, BodyHandlers.ofString());
    loop.execute(exchange::send);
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

  private void allow(int count) {
    allowance = count;
    if (endOfSilence != null) {
      endOfSilence.cancel(false);
      endOfSilence = null;
    }
    renewals.resume();
  }

  /**
   * Java 17 can neither empty an HttpClient's pool nor close the client, and a new client costs a
   * thread. But a request takes an idle connection in its first step, and closes it if cancelled.
   */
  private void dropIdleConnections() {
    drops++;
    for (int left = mostIdleConnections.getAndSet(0); left > 0; left--) {
      dispatch(harmless, BodyHandlers.discarding())
          .thenAcceptAsync(taker -> taker.response().cancel(true), loop);
    }
  }

  /** `address` is null unless this transport chose one of the host's. */
  private record Sent(CompletableFuture<?> response, InetAddress address) {}

  private <T> CompletableFuture<Sent> dispatch(HttpRequest request, BodyHandler<T> reader) {
    if (selector != null && !selector.isAlive()) {
      buildClient();
    }
    if (host == null || !request.uri().getHost().equals(harmless.uri().getHost())) {
      return CompletableFuture.completedFuture(new Sent(http.sendAsync(request, reader), null));
    }
    CompletableFuture<Sent> sent = new CompletableFuture<>();
    AtomicBoolean hasBegun = new AtomicBoolean();
    Consumer<List<InetAddress>> send = found -> {
      if (!sent.isDone() && !hasBegun.getAndSet(true)) {
        Addresses.Choice choice = host.addresses.choose(found);
        var response = http.sendAsync(
            choice.isByName() ? request : HostName.to(choice.address(), request), reader);
        if (!sent.complete(new Sent(response, choice.address()))) {
          loop.execute(() -> response.cancel(true));
        }
      }
      if (found.size() > 1) {
        probeNewAddresses(); // So that another is known by the time that the first has hung.
      }
    };
    Future<?> lookup = host.lookUp(send);
    sent.whenComplete((result, failure) -> lookup.cancel(false));
    if (host.addresses.knowsAGateway()) {
      Future<?> timer =
          loop.schedule(() -> send.accept(List.of()), SLOW_LOOKUP_MS, TimeUnit.MILLISECONDS);
      sent.whenComplete((result, failure) -> timer.cancel(false));
    }
    return sent;
  }

  /**
   * A request to an address has that as its Host header, by which a load balancer may pass it to
   * another service. So no key goes to an address before a request without one has met a gateway.
   */
  private void probeNewAddresses() {
    for (InetAddress address : host.addresses.takeUnprobed()) {
      Exchange<String> probe = begin(HostName.to(address, harmless), BodyHandlers.ofString());
      probe.closeAfter(Duration.ofSeconds(5));
      probe.answer.whenComplete((answer, failure) -> {
        if (failure != null || answer.status() >= 500) {
          loop.schedule(() -> host.addresses.probeAgain(address), 1, TimeUnit.SECONDS);
        } else if (answer.status() == 401 && answer.body().contains("\"not_executed\"")) {
          host.addresses.noteGateway(address);
        }
      });
    }
  }

  /** One request and its whole answer. Whoever begins an exchange must close it by a deadline. */
  final class Exchange<T> implements AutoCloseable {
    final HttpRequest request;
    final Deadline began = Deadline.now();
    final CompletableFuture<Answer<T>> answer = new CompletableFuture<>();
    final CountDownLatch turn = new CountDownLatch(1);
    volatile InetAddress address; // As in Sent.
    private final BodyHandler<T> reader;
    // Only the loop uses these two.
    private CompletableFuture<Sent> sending;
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
      report(/* hasFailed= */ true);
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
            sending.cancel(false);
            sending.thenAccept(sent -> sent.response().cancel(true));
          }
        });
      }
    }

    private Exchange<T> sendIn(Turns turns) {
      loop.execute(() -> turns.add(this::send));
      return this;
    }

    private void send() {
      turn.countDown();
      if (answer.isDone()) {
        return;
      }
      dropsWhenSent = drops;
      mostIdleConnections.updateAndGet(idle -> Math.max(idle - 1, 0));
      sending = dispatch(request, this::read);
      sending
          .thenCompose(sent -> {
            address = sent.address();
            return sent.response();
          })
          .whenComplete((response, failure) -> {
            if (failure != null) {
              loop.execute(() -> fail(failure));
            }
          });
    }

    private void fail(Throwable failure) {
      if (!answer.isDone()) { // Otherwise this client closed it.
        report(/* hasFailed= */ true);
        answer.completeExceptionally(
            failure instanceof CompletionException ? failure.getCause() : failure);
      }
    }

    /** It comes before the answer, so that a retry goes to another address. */
    private void report(boolean hasFailed) {
      if (address != null) {
        if (hasFailed) {
          host.addresses.noteFailure(address, began.nanos());
        } else {
          host.addresses.noteAnswer(address, began.nanos());
        }
        probeNewAddresses();
      }
    }

    /** The future of sendAsync completes in the common pool, which the program's work can fill. */
    private BodySubscriber<T> read(ResponseInfo head) {
      return BodySubscribers.mapping(reader.apply(head), body -> {
        mostIdleConnections.incrementAndGet();
        latestAnswerNanos = System.nanoTime() - began.nanos();
        report(head.statusCode() >= 500);
        answer.complete(new Answer<>(head.statusCode(), body));
        return body;
      });
    }
  }
}
