package tidelock;

import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The changes under a prefix, in order and with none missing. For one thread at a time. */
public final class Watch implements AutoCloseable {
  /** The kind is one of those in docs/leases.md, such as "granted", "updated" or "expired". */
  public record Change(long revision, String kind, String name, long token, long replaces,
      String value, String valueBase64) {}

  private final Gateway gateway;
  private final String prefix;
  private Long after;
  private Stream stream;
  private String streamKey;

  Watch(Gateway gateway, String prefix, Long after) {
    this.gateway = gateway;
    this.prefix = prefix;
    this.after = after;
  }

  /**
   * Waits for the next change, and reconnects as needed. After a failure it can be called again.
   */
  public Change next() throws TidelockException, InterruptedException {
    while (true) {
      Change change = new Call(gateway).retry(this::nextEvent);
      if (change.kind() != null) { // A progress event has only a revision.
        return change;
      }
    }
  }

  @Override
  public void close() {
    if (stream != null) {
      stream.exchange.close();
      stream = null;
    }
  }

  /** Learns the newest revision, from the first event of a watch that names none. */
  Watch start() throws TidelockException, InterruptedException {
    new Call(gateway).retry(this::nextEvent);
    return this;
  }

  private Change nextEvent() throws TidelockException, InterruptedException {
    // The gateway calls the cluster with a stream's key for as long as that stream is open.
    String key = gateway.key.text();
    if (!key.equals(streamKey)) {
      close();
    }
    if (stream == null) {
      streamKey = key;
      String from = after == null ? "" : "&after=" + after;
      stream = new Stream(gateway.get("watch?prefix=" + Gateway.escape(prefix) + from).build());
    }
    try {
      Change change = Gateway.JSON.fromJson(stream.nextData(), Change.class);
      after = change.revision();
      return change;
    } catch (TidelockException | InterruptedException failure) {
      close();
      throw failure;
    }
  }

  /** One response. It asks for a line at a time, so a slow reader holds the gateway back. */
  private final class Stream implements Flow.Subscriber<String> {
    final Transport.Exchange<Void> exchange;
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private final BlockingQueue<Optional<String>> lines = new LinkedBlockingQueue<>();
    private final HttpRequest request;

    Stream(HttpRequest request) {
      this.request = request;
      exchange =
          gateway.ordinary.begin(request, HttpResponse.BodyHandlers.fromLineSubscriber(this));
      exchange.answer.whenComplete((answer, failure) -> onComplete());
    }

    /** An event counts only once its blank line has come, since a stream can be cut anywhere. */
    String nextData() throws TidelockException, InterruptedException {
      // The gateway sends an event each second.
      Deadline end = Deadline.now().plus(gateway.attemptTimeout.plusSeconds(2));
      String event = nextLine(end);
      if (!event.startsWith("event: ")) {
        throw gateway.failure(request, event);
      }
      String data = "";
      for (String line = event; !line.isEmpty(); line = nextLine(end)) {
        data = line.startsWith("data: ") ? line.substring("data: ".length()) : data;
      }
      if (event.equals("event: error")) {
        throw gateway.failure(request, data);
      }
      return data;
    }

    private String nextLine(Deadline end) throws TidelockException, InterruptedException {
      Optional<String> line = lines.poll(end.nanosLeft(), TimeUnit.NANOSECONDS);
      if (line == null) {
        exchange.reportSilence();
      }
      if (line == null || line.isEmpty()) {
        throw gateway.unavailable(exchange, "the stream of changes has stopped");
      }
      subscription.join().request(1);
      return line.get();
    }

    @Override
    public void onSubscribe(Flow.Subscription given) {
      subscription.complete(given);
      given.request(1);
    }

    @Override
    public void onNext(String line) {
      lines.add(Optional.of(line));
    }

    @Override
    public void onError(Throwable failure) {
      onComplete();
    }

    @Override
    public void onComplete() {
      lines.add(Optional.empty());
    }
  }
}
