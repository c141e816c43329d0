// What clients that have a key can put inside their datagrams, among whatever a sequencer may say.
#include "frontend/frontend.h"
#include "fuzz/input.h"
#include "wire/codec.h"
#include "wire/limits.h"

namespace tidelock::fuzz {
namespace {

using namespace nopaxos;

constexpr std::uint32_t kMaxBacklog = 64;

Caller caller(std::uint8_t number) { return {{1, number}, {number}}; }

class Harness final : frontend::Outlet {
 public:
  explicit Harness(Input& input) : input_(input) { deliver({0, {1}, Grant{.rate = 10'000}}); }

  void step() {
    now_ += 1ms * input_.PickValueInArray({0, 0, 1, 30, 400});
    input_.ConsumeBool() ? from_client() : from_sequencer();
    if (input_.ConsumeBool()) check(frontend_.advance(now_) >= now_, "no turn is in the past");
    // Each of the operator's queues may be as long as the rest together.
    check_le(frontend_.stats(now_).backlog, 6 * (kMaxBacklog + leases::kMaxRequestCost),
             "the backlog is bounded");
  }

 private:
  void from_client() {
    const auto number = input_.ConsumeIntegralInRange<std::uint8_t>(0, 2);
    const Bytes body = damaged(wire::encode<leases::Request>(leases::Write{}), input_);
    Bytes datagram = wire::encode<ToFrontend>(Preamble{.wait = 1ms});
    wire::put(datagram, ToFrontend(Call{{input_.ConsumeIntegral<std::uint8_t>()}, body}));
    if (input_.ConsumeBool()) datagram = damaged(datagram, input_);
    std::ignore = frontend_.from_client({caller(number), {1}, bucket_},
                                        ByteView(datagram).substr(0, wire::kMaxMessage), now_);
  }

  void from_sequencer() {
    const Bytes outputs = std::exchange(outputs_, {});
    const std::array<decltype(Downstream::body), 5> samples{
        Answers{last_forward_, {}, outputs}, Answers{last_forward_, {}, {}},
        Missing{{1}, last_forward_}, Grant{10'000, 1ms, {{1, 5}}},
        InService{{1}, {{Bytes(16, 'a'), 1}, {Bytes(4, 'b'), 2}}}};
    const std::size_t kind = input_.ConsumeIntegralInRange<std::size_t>(0, samples.size() - 1);
    const SessionNumber session{input_.ConsumeIntegralInRange(1U, 2U)};
    Bytes encoded = wire::encode(Downstream{0, session, samples[kind]});
    if (input_.ConsumeBool()) encoded = damaged(encoded, input_);
    if (const auto message = wire::decode<Downstream>(encoded)) deliver(*message);
  }

  void deliver(const Downstream& message) { frontend_.from_sequencer(0, message, now_); }

  // Each request's answer is its own body, as far as that fits.
  void to_sequencer(std::uint8_t /*sequencer*/, const Upstream& message) override {
    check_le(wire::encode(message).size(), wire::kMaxMessage, "a message fits a datagram");
    const auto* forward = std::get_if<Forward>(&message.body);
    if (forward == nullptr) return;
    last_forward_ = forward->number;
    const auto answer = [&](const Request& request) {
      const ConnectionId connection = request.caller.connection;
      check(request.body.size() <= kMaxRequestBody, "a request fits a stamp");
      check(as_sent(request.call) != CallId{}, "no call passes for a notice");
      check(request.caller == caller(connection.high) || connection == kFrontendsConnection,
            "a caller cannot pose as another");
      const Bytes listed = wire::encode<leases::Result>(leases::Principals{
          {{.credential = {1}, .policy = {.quota = {.rate = 20, .connection_rate = 50}}}}});
      const ByteView body = connection == kFrontendsConnection
                                ? ByteView(listed)
                                : request.body.substr(0, kMaxOutputBody);
      wire::put(outputs_, SlotOutput{{1}, {connection, request.call, body}});
    };
    check(wire::decode_each<Request>(forward->requests, answer), "a Forward is well formed");
  }

  void to_client(ConnectionId /*connection*/, ByteView messages) override {
    check_le(messages.size(), wire::kMaxMessage, "replies fit a datagram");
    check(wire::decode_each<ToClient>(messages, [](auto&) {}), "replies are well formed");
  }

  Input& input_;
  frontend::Frontend frontend_{{.max_backlog = kMaxBacklog},
                               FrontendId{},
                               {Bytes(16, '\1'), 1},
                               *this,
                               std::identity{},
                               [count = 0ULL]() mutable { return ++count * 0x9e3779b97f4a7c15; }};
  RateLimit bucket_;
  Instant now_{1h};
  ForwardNumber last_forward_;
  Bytes outputs_;
};

}  // namespace

void run(Input& input) {
  Harness harness(input);
  while (input.remaining_bytes() > 0) harness.step();
}

}  // namespace tidelock::fuzz
