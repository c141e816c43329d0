package tidelock;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * A throwaway cluster and gateway, for a program's own tests. It is deleted when it is closed or
 * this process ends. It needs the command tidelock on the PATH, or in TIDELOCK_PROGRAM.
 */
public final class TestCluster implements AutoCloseable {
  private final Process process;
  private final JsonObject started;

  /** Returns once the cluster grants leases. */
  public TestCluster() throws IOException {
    String program = System.getenv().getOrDefault("TIDELOCK_PROGRAM", "tidelock");
    process = new ProcessBuilder(program, "up", "--temporary", "--json")
                  .redirectError(ProcessBuilder.Redirect.INHERIT)
                  .start();
    String line = process.inputReader(StandardCharsets.UTF_8).readLine();
    started = JsonParser.parseString(line == null ? "{}" : line).getAsJsonObject();
    if (!started.has("gateway")) {
      close();
      throw new IOException("the cluster did not start: " + started);
    }
  }

  public URI gateway() {
    return URI.create(started.get("gateway").getAsString());
  }

  public Path keyFile() {
    return Path.of(started.get("key").getAsString());
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }
}
