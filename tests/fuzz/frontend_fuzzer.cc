// What a client that has a key can put inside its datagrams.
#include "frontend/frontend.h"
#include "fuzz/input.h"
#include "wire/codec.h"
#include "wire/limits.h"

namespace tidelock::fuzz {
namespace {

using namespace nopaxos;

constexpr Caller kCaller{{1, 2}, {1}};

// A sequencer that answers each request with its own body, as far as that fits.
struct Echo final : frontend::Outlet {
  void to_sequencer(std::uint8_t /*sequencer*/, const Upstream& message) override {
    const auto* forward = std::get_if<Forward>(&message.body);
    if (forward == nullptr) return;
    finished = forward->number;
    const auto answer = [&](const Request& request) {
      check(request.body.size() <= kMaxRequestBody, "a request fits a stamp");
      check(as_sent(request.call) != CallId{}, "no call passes for a notice");
      check(request.caller == kCaller || request.caller.connection == kFrontendsConnection,
            "a caller cannot pose as another");
      const ByteView body = request.body.substr(0, kMaxOutputBody);
      wire::put(outputs, SlotOutput{{1}, {request.caller.connection, request.call, body}});
    };
    check(wire::decode_each<Request>(forward->requests, answer), "a Forward is well formed");
  }

  void to_client(ConnectionId connection, ByteView messages) override {
    check(connection == kCaller.connection, "replies go to the caller");
    check(messages.size() <= wire::kMaxMessage, "replies fit a datagram");
    check(wire::decode_each<ToClient>(messages, [](auto&) {}), "replies are well formed");
  }

  frontend::Frontend frontend{
      Settings{},          FrontendId{},
      {Bytes(4, '\1'), 1}, *this,
      std::identity{},     [count = 0ULL]() mutable { return ++count * 0x9e3779b97f4a7c15; }};
  RateLimit bucket;
  Instant now;
  ForwardNumber finished;
  Bytes outputs;
};

}  // namespace

void run(Input& input) {
  static Echo echo;
  const auto from_sequencer = [](decltype(Downstream::body) body) {
    echo.frontend.from_sequencer(0, {0, {1}, std::move(body)}, echo.now);
  };
  echo.now += 1ms;
  from_sequencer(Grant{.rate = 10'000});
  const bool lost = input.ConsumeBool();
  const Bytes datagram = input.ConsumeBytesAsString(wire::kMaxMessage);
  std::ignore = echo.frontend.from_client({kCaller, {}, echo.bucket}, datagram, echo.now);
  echo.frontend.advance(echo.now);
  const Bytes outputs = std::exchange(echo.outputs, {});
  from_sequencer(Answers{echo.finished, {}, lost ? ByteView() : outputs});
}

}  // namespace tidelock::fuzz
