// A request and its response, as the users of the HTTP server see them.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "http/party.h"

namespace tidelock::http {

enum class Status : std::uint16_t {
  kOk = 200,
  kAccepted = 202,
  kBadRequest = 400,
  kUnauthorized = 401,
  kForbidden = 403,
  kNotFound = 404,
  kMethodNotAllowed = 405,
  kRequestTimeout = 408,
  kConflict = 409,
  kGone = 410,
  kPreconditionFailed = 412,
  kContentTooLarge = 413,
  kUnprocessable = 422,
  kTooManyRequests = 429,
  kHeadersTooLarge = 431,
  kInternalError = 500,
  kNotImplemented = 501,
  kUnavailable = 503,
  kGatewayTimeout = 504,
};

using Headers = std::vector<std::pair<std::string_view, std::string_view>>;  // Of literals.

struct Request {
  std::string method;
  std::string path;                               // Percent-decoded,
  std::multimap<std::string, std::string> query;  // as these are.
  std::string bearer;                             // Empty unless it has a bearer token.
  std::string body;
  std::string peer{};  // The IP address that it came from: 4 or 16 bytes, or none.
  // The parameters whose values were sent with a `+`. It stays one, but may have meant a space.
  std::set<std::string> with_bare_plus{};
};

struct Response {
  Status status = Status::kOk;
  std::string body;
  std::string_view type = "text/plain; charset=utf-8";
  Headers headers;
};

// Upkeep keeps or ends what earlier requests began. Some connections are kept for it.
enum class Work : std::uint8_t { kNew, kUpkeep };

// One whole request that awaits its response. Use it only on its event loop, and not after
// respond() or end_stream(). Dropping it unanswered closes the connection.
class Exchange {
 public:
  using Sent = std::function<void()>;  // Dropped, and not called, if the client stops reading.

  virtual ~Exchange() = default;

  [[nodiscard]] virtual const Request& request() const = 0;
  // The values of a repeated header are joined with commas. Call it in handle().
  [[nodiscard]] virtual std::optional<std::string> header(std::string_view name) const = 0;
  // Keeps the connection from being closed for a newcomer while its answer takes time. Fails if
  // `party` already has its share of the requests in progress. See Budget::make_room_for() for
  // the one case in which new work is closed all the same.
  [[nodiscard]] virtual bool reserve(std::shared_ptr<Party> party, Work work) = 0;
  // See Handler::consider_large_body(). Fails if `party` already has its share of large bodies.
  [[nodiscard]] virtual bool read_large_body(std::shared_ptr<Party> party) = 0;

  // Whether the server has closed the connection to make room for another.
  [[nodiscard]] virtual bool was_displaced() const = 0;
  // Whether the client has closed its side, or its host no longer answers. Asks the kernel. A
  // client that has closed only its sending side looks the same, and may still read a response.
  [[nodiscard]] virtual bool hung_up() = 0;
  // Whether the server is about to stop. Requests with no end of their own should then end.
  [[nodiscard]] virtual bool is_draining() const = 0;

  // Runs `work` for this request. If it throws, this connection ends, with a 500 unless a response
  // has begun, and the server goes on. The server calls handle() in this way.
  virtual void contain(absl::FunctionRef<void()> work) = 0;

  virtual void respond(Response response) = 0;

  // A response of unknown length. Call the next of these only once `sent` has been called.
  virtual void begin_stream(Response start, Sent sent) = 0;
  virtual void stream(std::string_view piece, Sent sent) = 0;
  virtual void end_stream(std::string_view last) = 0;
};

// Wraps a callback that works on `exchange` after handle() has returned. See Exchange::contain().
[[nodiscard]] auto contained(std::shared_ptr<Exchange> exchange, auto callback) {
  return [exchange = std::move(exchange), callback = std::move(callback)](auto&&... arguments) {
    exchange->contain([&] { callback(std::forward<decltype(arguments)>(arguments)...); });
  };
}

}  // namespace tidelock::http
