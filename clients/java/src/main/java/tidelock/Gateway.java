package tidelock;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** The HTTP side of a client: its key, its requests and the meaning of their answers. */
final class Gateway {
  static final Gson JSON = new GsonBuilder()
                               .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
                               .create();

  /** A lease or a ticket runs out while one of these is delayed. */
  static final Set<String> URGENT =
      Set.of("renew", "keep-alive", "release", "transfer", "redeem", "hand-off", "adopt");

  /** However long a call may retry, it leaves a gateway that has hung. */
  private static final Duration LONGEST_ATTEMPT = Duration.ofSeconds(30);

  interface Attempt<T> {
    T run() throws TidelockException, InterruptedException;
  }

  private record Failure(String code, String outcome, String error) {}

  final CurrentKey key;
  /** Urgent requests share no thread and no connection with the rest, however many those are. */
  final Transport urgent;
  final Transport ordinary;
  final Duration retryFor;
  /** Half of the time to retry, so that a second gateway is tried if the first one hangs. */
  final Duration attemptTimeout;
  /** When the latest renewal that has succeeded was sent, by System.nanoTime. */
  final AtomicLong latestRenewal = new AtomicLong(System.nanoTime());
  final Unclaimed unclaimed = new Unclaimed();
  final Set<RenewalGroup> groupsWithRoom = new LinkedHashSet<>(); // For the urgent loop only.
  private final String base;

  Gateway(URI url, Path keyFile, HttpClient.Builder http, Duration retryFor) throws IOException {
    this.base = url.toString().replaceFirst("/*$", "/v1/");
    this.retryFor = Deadline.bounded(retryFor);
    this.attemptTimeout = Collections.min(List.of(this.retryFor.dividedBy(2), LONGEST_ATTEMPT));
    this.key = new CurrentKey(keyFile);
    HostName host = HostName.of(url, http);
    this.urgent = new Transport(http, URI.create(base), host);
    this.ordinary = new Transport(http, URI.create(base), host);
  }

  static String escape(String parameter) {
    return URLEncoder.encode(parameter, StandardCharsets.UTF_8).replace("+", "%20");
  }

  HttpRequest.Builder get(String path) {
    return HttpRequest.newBuilder(URI.create(base + path))
        .header("Authorization", "Bearer " + key.text());
  }

  HttpRequest.Builder post(String path, Map<String, ?> body) {
    return get(path)
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString(JSON.toJson(body)));
  }

  <T> T read(String path, Class<T> answer) throws TidelockException, InterruptedException {
    return new Call(this).retry(() -> send(get(path), attemptTimeout, answer));
  }

  Transport.Exchange<String> begin(HttpRequest.Builder request) {
    HttpRequest built = request.build();
    boolean isUrgent = URGENT.contains(built.uri().toString().substring(base.length()));
    return (isUrgent ? urgent : ordinary).begin(built, HttpResponse.BodyHandlers.ofString());
  }

  /** For a request that gives a lease up, and whose answer nobody awaits. */
  void sendUnawaited(String path, Map<String, ?> body) {
    begin(post(path, body)).closeAfter(retryFor);
  }

  /** The timeout covers everything from looking up the host to the answer's last byte. */
  <T> T send(HttpRequest.Builder request, Duration timeout, Class<T> type)
      throws TidelockException, InterruptedException {
    return await(begin(request), timeout, type);
  }

  <T> T sendWait(HttpRequest.Builder request, Duration timeout, Class<T> type)
      throws TidelockException, InterruptedException {
    return await(
        ordinary.beginWait(request.build(), HttpResponse.BodyHandlers.ofString()), timeout, type);
  }

  /**
   * An urgent request may have far less time than an attempt takes, so it does not stake that on
   * one connection. After a silence of at least `patience` a copy goes on a new one, and then at
   * doubling intervals. The first request stays open, in case the service is only slow. Only its
   * answer can be a failure.
   */
  <T> T sendUrgent(HttpRequest.Builder request, Duration patience, Runnable onCopy, Class<T> type)
      throws TidelockException, InterruptedException {
    Transport.Exchange<String> first = begin(request);
    List<Transport.Exchange<String>> sent = new ArrayList<>(List.of(first));
    CompletableFuture<Transport.Answer<String>> answer = first.answer.copy();
    try {
      first.turn.await(attemptTimeout.toNanos(), TimeUnit.NANOSECONDS);
      Deadline end = Deadline.now().plus(attemptTimeout);
      for (long gap = Math.max(patience.toNanos(), urgent.patience().toNanos());; gap *= 2) {
        try {
          return decode(first.request,
              answer.get(Math.min(gap, end.nanosLeft()), TimeUnit.NANOSECONDS), type);
        } catch (TimeoutException silence) {
          sent.get(sent.size() - 1).reportSilence();
        }
        if (end.nanosLeft() <= 0) {
          throw unavailable(first, "timed out after " + attemptTimeout.toMillis() + " ms");
        }
        onCopy.run();
        Transport.Exchange<String> copy = begin(request);
        sent.add(copy);
        copy.answer.thenAccept(whole -> {
          if (whole.status() / 100 == 2) {
            answer.complete(whole);
          }
        });
      }
    } catch (ExecutionException broken) {
      throw unavailable(first, broken.getCause().toString());
    } finally {
      sent.forEach(Transport.Exchange::close);
    }
  }

  private <T> T await(Transport.Exchange<String> exchange, Duration timeout, Class<T> type)
      throws TidelockException, InterruptedException {
    try (exchange) {
      // Otherwise each request in a long queue would begin just in time to be cut off.
      exchange.turn.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return decode(
          exchange.request, exchange.answer.get(timeout.toNanos(), TimeUnit.NANOSECONDS), type);
    } catch (ExecutionException broken) {
      throw unavailable(exchange, broken.getCause().toString());
    } catch (TimeoutException silence) {
      exchange.reportSilence();
      throw unavailable(exchange, "timed out after " + timeout.toMillis() + " ms");
    }
  }

  <T> T decode(HttpRequest request, Transport.Answer<String> answer, Class<T> type)
      throws TidelockException {
    boolean succeeded = answer.status() == 200
        || answer.status() == 202 && request.uri().getPath().endsWith("/adopt");
    if (!succeeded || answer.body().isBlank()) {
      throw failure(request, answer.body());
    }
    try {
      return JSON.fromJson(answer.body(), type);
    } catch (JsonParseException problem) {
      throw unavailable(request, problem.toString());
    }
  }

  TidelockException failure(HttpRequest request, String body) {
    Failure failure;
    try {
      failure = JSON.fromJson(body, Failure.class);
    } catch (JsonParseException notJson) {
      failure = null;
    }
    if (failure == null || failure.code() == null || failure.outcome() == null) {
      return unavailable(
          request, body.strip()); // A load balancer's page says nothing of the outcome.
    }
    return new TidelockException(failure.code(), !failure.outcome().equals("not_executed"),
        failure.error(),
        request.headers().firstValue("Authorization").orElseThrow().substring("Bearer ".length()));
  }

  TidelockException unavailable(Transport.Exchange<?> exchange, String why) {
    InetAddress address = exchange.address;
    return unavailable(
        exchange.request, address == null ? why : address.getHostAddress() + ": " + why);
  }

  TidelockException unavailable(HttpRequest request, String why) {
    return new TidelockException(
        "unavailable", request.method().equals("POST"), "no answer from " + base + ": " + why);
  }
}
