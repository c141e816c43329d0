package tidelock;

import com.google.gson.JsonObject;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A gateway's stream of events, which resumes after the last one's revision. */
final class Events implements AutoCloseable {
  private final Gateway gateway;
  private final String path;
  private Long after;
  private Stream stream;
  private String streamKey;

  /** `path` has a query. Without `after`, the stream begins at the newest revision. */
  Events(Gateway gateway, String path, Long after) {
    this.gateway = gateway;
    this.path = path;
    this.after = after;
  }

  /** Waits for the next event, and reconnects as needed. A progress event has only a revision. */
  JsonObject next() throws TidelockException, InterruptedException {
    return new Call(gateway).retry(this::nextEvent);
  }

  @Override
  public void close() {
    if (stream != null) {
      stream.exchange.close();
      stream = null;
    }
  }

  private JsonObject nextEvent() throws TidelockException, InterruptedException {
    // The gateway calls the cluster with a stream's key for as long as that stream is open.
    String key = gateway.key.text();
    if (!key.equals(streamKey)) {
      close();
    }
    if (stream == null) {
      streamKey = key;
      stream = new Stream(gateway.get(path + (after == null ? "" : "&after=" + after)).build());
    }
    try {
      JsonObject event = Gateway.JSON.fromJson(stream.nextData(), JsonObject.class);
      after = event.get("revision").getAsLong();
      return event;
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
