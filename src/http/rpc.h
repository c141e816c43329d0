// A gRPC call, as the users of the HTTP server see it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/time.h"

namespace tidelock::http {

struct RpcStatus {
  enum class Code : std::uint8_t {
    kOk = 0,
    kUnknown = 2,
    kInvalidArgument = 3,
    kDeadlineExceeded = 4,
    kNotFound = 5,
    kPermissionDenied = 7,
    kResourceExhausted = 8,
    kFailedPrecondition = 9,
    kOutOfRange = 11,
    kUnimplemented = 12,
    kInternal = 13,
    kUnavailable = 14,
  };

  Code code = Code::kOk;
  std::string_view text;  // Printable ASCII, without a percent sign.
};

struct RpcHead {
  std::string path;
  bool needs_leader = false;  // etcd's metadata `hasleader`.
  std::optional<Duration> timeout{};
};

// From the header `grpc-timeout`, such as "250m". Nothing if that is malformed, or over a year.
[[nodiscard]] std::optional<Duration> parse_rpc_timeout(std::string_view text);

// Use it only on its event loop, and not after finish() or Listener::on_closed().
class Rpc {
 public:
  // The server keeps it until on_closed(), which comes last and may not use the Rpc.
  class Listener {
   public:
    virtual ~Listener() = default;

    virtual void on_message(ByteView message) = 0;
    virtual void on_last_message() = 0;
    virtual void on_sent() = 0;  // All that send() was given has left the call's queue.
    virtual void on_closed() = 0;
  };

  virtual ~Rpc() = default;

  virtual void send(ByteView message) = 0;  // The queue has no bound, so heed on_sent().
  virtual void finish(RpcStatus status) = 0;
};

}  // namespace tidelock::http
