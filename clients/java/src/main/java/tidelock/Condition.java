package tidelock;

import java.util.HashMap;
import java.util.Map;

/** That this token holds this name. Otherwise a write fails with the code "condition_failed". */
public record Condition(String name, long token) {
  Map<String, ?> addTo(Map<String, ?> body) {
    Map<String, Object> all = new HashMap<>(body);
    all.putAll(Map.of("if_held_name", name, "if_held_token", Long.toString(token)));
    return all;
  }
}
