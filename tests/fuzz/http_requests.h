// Makes HTTP requests from a fuzzer's input. A few bytes of input can stand for a long run, so the
// requests reach and pass each of the servers' limits on size.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <span>

#include "fuzz/input.h"

namespace tidelock::fuzz {

struct Sample {
  ByteView target;
  ByteView fields{};  // Of a POST's JSON object. A @ stands for a handle, and a * for many names.
  bool needs_key = true;
};

inline constexpr auto kGatewaySamples = std::to_array<Sample>({
    {"/v1/acquire-gang", R"("handle": "@", "names": [*], "wait_ms": 0)"},
    {"/v1/acquire", R"("name": "a", "ttl_ms": 1000, "wait_ms": 5, "limit": 2, "value": "v")"},
    {"/v1/acquire-all", R"("names": [*], "ttl_ms": 1000, "value_base64": "/w==")"},
    {"/v1/renew", R"("handle": "@", "if_held_name": "a", "if_held_token": "1")"},
    {"/v1/renew", R"("handle": "@", "ttl_ms": 1000)"},
    {"/v1/keep-alive", R"("handles": ["@", "@"])"},
    {"/v1/cancel-acquire", R"("name": "a", "ttl_ms": 1000, "wait_ms": 5)"},
    {"/v1/cancel-preempt", R"("name": "a", "ttl_ms": 1000, "wait_ms": 5)"},
    {"/v1/release", R"("handle": "@")"},
    {"/v1/transfer", R"("handle": "@")"},
    {"/v1/redeem", R"("ticket": "@")"},
    {"/v1/hand-off", R"("handle": "@")"},
    {"/v1/adopt", R"("handle": "@")"},
    {"/v1/adopt", R"("ticket": "@")"},
    {"/v1/set-value", R"("handle": "@", "value": "\u00e9")"},
    {"/v1/revoke", R"("name": "a", "token": "1")"},
    {"/v1/revoke-waiters", R"("name": "a")"},
    {"/v1/preempt", R"("name": "a", "ttl_ms": 1000, "wait_ms": 5)"},
    {"/v1/cordon", R"("name": "b", "reason": "repair")"},
    {"/v1/uncordon", R"("name": "b")"},
    {"/v1/get?name=a&after=1"},
    {"/v1/waiters?name=a"},
    {"/v1/gang?name=job%2F1"},
    {"http://user@gateway:80/v1/list?prefix=a&after="},
    {"/v1/validate?name=a&token=1"},
    {"/v1/watch?prefix=a&initial=true"},
    {"/v1/watch?after=1"},
    {.target = "http://[::1]/healthz", .needs_key = false},
    {.target = "/readyz", .needs_key = false},
    {.target = "/openapi.yaml", .needs_key = false},
});

inline constexpr auto kMonitorSamples = std::to_array<Sample>({
    {"/metrics"},
    {"/metrics", R"("a": "b")"},
    {"/api/overview"},
    {"/api/leases?prefix=a"},
    {.target = "/", .needs_key = false},
    {.target = "/readyz/replica-0", .needs_key = false},
});

struct Site {
  std::span<const Sample> samples;
  Bytes bearer;
  Bytes handle{};
};

struct HttpRequest {
  Bytes text;
  bool is_framed = true;  // The text is one request for its sample's path, whatever its body holds.
  bool may_succeed = true;
};

// False once the input is used up, so that short inputs give valid requests.
inline bool one_in(int count, Input& input) {
  return input.ConsumeIntegralInRange(1, count) == count;
}

// These are the servers' limits and Beast's. A size may also lie well between two of them.
inline std::size_t size_near_a_limit(Input& input) {
  const int limit = input.PickValueInArray(
      {0, 256, 2 << 10, 4 << 10, 16 << 10, 32 << 10, 64 << 10, 80 << 10, 100 << 10, 1 << 20});
  return std::max(0, limit + input.ConsumeIntegralInRange(-400, 100));
}

inline Bytes repeated(ByteView run, std::size_t size) {
  Bytes text(run);
  while (!text.empty() && text.size() < size) text += text;
  return text.substr(0, size);
}

inline Bytes mangled(Bytes text, Input& input) {
  if (input.ConsumeBool()) return damaged(std::move(text), input);
  const auto at = input.ConsumeIntegralInRange<std::size_t>(0, text.size());
  const Bytes run = input.ConsumeBool()
                        ? input.ConsumeRandomLengthString(8)
                        : input.PickValueInArray({"\r\n", "\r\n ", "&", "=", "%00", "/", "0", "["});
  return text.insert(at, repeated(run, size_near_a_limit(input)));
}

inline Bytes make_body(const Sample& sample, const Site& site, Input& input) {
  Bytes body = fmt::format("{{{}}}", sample.fields);
  if (const std::size_t at = body.find("\"@\""); at != Bytes::npos) {
    const std::size_t depth = one_in(16, input) ? size_near_a_limit(input) / 2 : 0;
    body.replace(at, 3,
                 fmt::format("{}\"{}\"{}", Bytes(depth, '['), site.handle, Bytes(depth, ']')));
  }
  if (const std::size_t at = body.find('*'); at != Bytes::npos) {
    const std::size_t size = size_near_a_limit(input);
    const int width = input.ConsumeIntegralInRange(1, 255);
    Bytes names = R"("m")";
    while (names.size() < size) names += fmt::format(R"(,"{:m>{}}")", names.size(), width);
    body.replace(at, 1, names);
  }
  return one_in(4, input) ? mangled(body, input) : body;
}

// Lines for the head or the trailers, which leave the framing alone.
inline Bytes make_fields(Input& input) {
  constexpr ByteView kLine = "Many: v\r\n";
  Bytes lines;
  while (input.ConsumeBool() && lines.size() < (1 << 20)) {
    switch (input.ConsumeIntegralInRange(0, 4)) {
      case 0:
        lines += fmt::format("Long: {}\r\n", Bytes(size_near_a_limit(input), 'v'));
        break;
      case 1:
        lines += fmt::format("L{}: v\r\n", Bytes(size_near_a_limit(input), 'n'));
        break;
      case 2:
        lines += repeated(kLine, size_near_a_limit(input) / kLine.size() * kLine.size());
        break;
      case 3:
        lines += fmt::format("Idempotency-Key: {}-{:016}\r\n", std::time(nullptr),
                             input.ConsumeIntegralInRange(0, 7));
        break;
      default:
        lines += input.PickValueInArray({"Expect: 100-continue\r\n", "Connection: close\r\n",
                                         "Connection: keep-alive\r\n", "Last-Event-ID: 1\r\n",
                                         "Upgrade: h2c\r\n", "Folded: a\r\n b\r\n"});
    }
  }
  return lines;
}

// All of a chunked body but its trailers.
inline Bytes in_chunks(ByteView body, Input& input) {
  const auto extension = [&] {
    return one_in(8, input) ? ";e=x" + Bytes(size_near_a_limit(input), 'x') : Bytes();
  };
  const std::size_t most = 1 + size_near_a_limit(input);
  Bytes text;
  while (!body.empty()) {
    const ByteView chunk = body.substr(0, most);
    text += fmt::format("{:x}{}\r\n{}\r\n", chunk.size(), text.empty() ? extension() : "", chunk);
    body.remove_prefix(chunk.size());
  }
  return text + fmt::format("0{}\r\n", extension());
}

inline HttpRequest make_request(const Site& site, Input& input) {
  // The gateway's first sample is its only path for large bodies, so that comes up most often.
  const std::size_t last = one_in(4, input) ? 0 : site.samples.size() - 1;
  const Sample& sample = site.samples[input.ConsumeIntegralInRange<std::size_t>(0, last)];
  const bool is_chunked = input.ConsumeBool();
  const Bytes trailers = is_chunked ? make_fields(input) : "";
  const Bytes body = sample.fields.empty() ? "" : make_body(sample, site, input);
  const Bytes authorization = fmt::format("Authorization: Bearer {}\r\n", site.bearer);
  const bool has_key = !one_in(4, input);

  HttpRequest request{.may_succeed = has_key || !sample.needs_key};
  const auto maybe_mangled = [&](Bytes part) {
    if (!one_in(16, input)) return part;
    request.is_framed = false;
    return mangled(std::move(part), input);
  };
  Bytes text = one_in(16, input) ? "HEAD " : sample.fields.empty() ? "GET " : "POST ";
  text += maybe_mangled(Bytes(sample.target));
  text += one_in(16, input) ? " HTTP/1.0\r\n" : " HTTP/1.1\r\n";
  if (has_key) text += maybe_mangled(authorization);
  text += maybe_mangled(input.ConsumeBool() ? make_fields(input) : "");
  if (is_chunked) {
    text += "Transfer-Encoding: chunked\r\n\r\n" + maybe_mangled(in_chunks(body, input));
    text += trailers + (has_key ? "" : authorization) + "\r\n";
  } else {
    text += fmt::format("Content-Length: {}\r\n\r\n{}", body.size(), body);
  }
  if (one_in(8, input)) text += "\r\n";
  request.text = maybe_mangled(std::move(text));
  return request;
}

}  // namespace tidelock::fuzz
