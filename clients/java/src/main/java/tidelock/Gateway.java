package tidelock;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** The HTTP side of a client: its key, its requests and their retries. */
final class Gateway {
  static final Gson JSON = new GsonBuilder()
                               .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
                               .create();

  private static final long MAX_BACKOFF_MS = 500;

  interface Attempt<T> {
    T run() throws TidelockException, InterruptedException;
  }

  private record Failure(String code, String outcome, String error) {}

  final HttpClient http;
  /** Half of the time to retry, so that a second gateway is tried if the first one hangs. */
  final Duration attemptTimeout;
  private final String base;
  private final Path keyFile;
  private final Duration retryFor;
  private volatile String key;

  Gateway(URI url, Path keyFile, HttpClient http, Duration retryFor) throws IOException {
    this.base = url.toString().replaceFirst("/*$", "/v1/");
    this.keyFile = keyFile;
    this.http = http;
    this.retryFor = retryFor;
    this.attemptTimeout = retryFor.dividedBy(2);
    this.key = KeyFile.read(keyFile);
  }

  static String escape(String parameter) {
    return URLEncoder.encode(parameter, StandardCharsets.UTF_8).replace("+", "%20");
  }

  HttpRequest.Builder get(String path) {
    return HttpRequest.newBuilder(URI.create(base + path))
        .header("Authorization", "Bearer " + key)
        .timeout(attemptTimeout);
  }

  HttpRequest.Builder post(String path, Map<String, ?> body) {
    return get(path)
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString(JSON.toJson(body)));
  }

  <T> T read(String path, Class<T> answer) throws TidelockException, InterruptedException {
    return retry(Duration.ZERO, () -> send(get(path), answer));
  }

  /** Retries under one idempotency key. A retry of a wait keeps its place in line. */
  <T> T writeOnce(String path, Map<String, ?> body, Duration wait, Class<T> answer)
      throws TidelockException, InterruptedException {
    String once = Instant.now().getEpochSecond() + "-" + UUID.randomUUID();
    Duration timeout = attemptTimeout.plus(wait.compareTo(retryFor) < 0 ? wait : retryFor);
    return retry(wait,
        () -> send(post(path, body).header("Idempotency-Key", once).timeout(timeout), answer));
  }

  <T> T retry(Duration wait, Attempt<T> attempt) throws TidelockException, InterruptedException {
    Deadline end = Deadline.now().plus(wait).plus(retryFor);
    for (long backoff = 10;; backoff = Math.min(2 * backoff, MAX_BACKOFF_MS)) {
      try {
        return attempt.run();
      } catch (TidelockException failure) {
        if (!failure.is("unavailable") || end.left().isNegative()) {
          throw failure;
        }
      }
      Thread.sleep(ThreadLocalRandom.current().nextLong(backoff / 2, backoff));
    }
  }

  <T> T send(HttpRequest.Builder builder, Class<T> answer)
      throws TidelockException, InterruptedException {
    HttpRequest request = builder.build();
    try {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200
          && !(response.statusCode() == 202 && request.uri().getPath().endsWith("/adopt"))) {
        throw failure(request, response.body());
      }
      return JSON.fromJson(response.body(), answer);
    } catch (IOException | JsonParseException problem) {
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
    if (failure == null || failure.outcome() == null) {
      return unavailable(
          request, body.strip()); // A load balancer's page says nothing of the outcome.
    }
    boolean worthRetrying = failure.code().equals("unauthenticated") && hasNewerKeyThan(request);
    return new TidelockException(worthRetrying ? "unavailable" : failure.code(),
        !failure.outcome().equals("not_executed"), failure.error());
  }

  TidelockException unavailable(HttpRequest request, String why) {
    return new TidelockException(
        "unavailable", request.method().equals("POST"), "no answer from " + base + ": " + why);
  }

  private boolean hasNewerKeyThan(HttpRequest request) {
    try {
      // A pipe can be read only once, and to open it again would wait for a writer.
      if (!Files.readAttributes(keyFile, BasicFileAttributes.class).isOther()) {
        key = KeyFile.read(keyFile);
      }
    } catch (IOException problem) {
      System.getLogger("tidelock").log(System.Logger.Level.WARNING, "keeping the old key", problem);
    }
    return !request.headers().allValues("Authorization").contains("Bearer " + key);
  }
}
