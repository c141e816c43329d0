// The sequencer's end of CompactForwards and CompactAnswers.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "protocol/batch_writer.h"
#include "sequencer/frontend_links.h"
#include "wire/codec.h"
#include "wire/limits.h"

namespace tidelock::nopaxos {
namespace {

using testing::ElementsAre;

class CompactLinks : public testing::Test, private Network {
 protected:
  static constexpr Caller kCaller{{7, 8}, {1}};

  static Request request(std::uint64_t call, FrontendId frontend = {0}) {
    return {kCaller, through(frontend, {call}), "body"};
  }
  // The lowest bit of `urgent` is for the first request.
  std::optional<Forward> receive(FrontendId from, const std::vector<Request>& requests,
                                 std::uint64_t urgent = 0, std::optional<Via> via = {}) {
    writer_.begin(BatchEncoding::kCompact, {}, {});
    for (const Request& each : requests) EXPECT_TRUE(writer_.add(wire::encode(each)));
    const std::optional forward =
        links.expand(from, {incarnation, ++number_, writer_.finish(), urgent, first_tickets});
    if (forward) links.received(from, *forward, {}, via, BatchEncoding::kCompact);
    return forward;
  }
  void deliver(std::uint64_t slot, CallId call, const Bytes& body = "ok") {
    const View view{{1ULL << 40}, 6, {~0ULL}};
    Certificate certificate{view, {slot}};
    certificate.votes.assign(4, {6, view, {{1ULL << 48}, {~0ULL}}});
    links.deliver(certificate, wire::encode(Output{kCaller.connection, call, body}));
  }
  void deliver(std::uint64_t slot, std::uint64_t call) { deliver(slot, request(call).call); }
  // A line for each output since the last time.
  std::vector<std::string> flush() {
    links.flush({});
    return std::exchange(outputs_, {});
  }

  FrontendLinks links{{1}, *this};
  Incarnation incarnation{1};
  ByPriority<std::uint64_t> first_tickets{.ordinary = 100, .urgent = 5000};

 private:
  void send(Node /*to*/, const Message& message) override {
    EXPECT_LE(wire::encode(message).size(), wire::kMaxMessage);
    const auto* down = std::get_if<Downstream>(&message);
    if (down == nullptr) down = &std::get<Downstream>(std::get<Detoured>(message).body);
    if (std::holds_alternative<Answers>(down->body)) outputs_.emplace_back("plain");
    const auto* compact = std::get_if<CompactAnswers>(&down->body);
    if (compact == nullptr) return;
    TicketedOutputs().read(compact->answers.outputs, [&](const TicketedOutput& each) {
      const auto& [slot, ticket, output] = each;
      outputs_.push_back(
          ticket ? fmt::format("{}: {} {} of {}", slot.value,
                               ticket->priority == Priority::kUrgent ? "urgent" : "ordinary",
                               ticket->number, compact->incarnation.value)
                 : fmt::format("{}: call {}", slot.value, as_sent(output.call).value));
    });
  }
  void multicast(const Message& /*message*/) override { FAIL(); }

  BatchWriter writer_;
  ForwardNumber number_;
  std::vector<std::string> outputs_;
};

TEST_F(CompactLinks, AForwardComesBackAsItsPlainRequests) {
  const std::optional forward = receive({0}, {request(1), request(2), request(3)}, 0b010);
  ASSERT_TRUE(forward);
  EXPECT_EQ(forward->requests.ordinary, wire::encode(request(1)) + wire::encode(request(3)));
  EXPECT_EQ(forward->requests.urgent, wire::encode(request(2)));
}

TEST_F(CompactLinks, AMalformedOrPlainBatchIsRefused) {
  EXPECT_TRUE(links.expand({0}, {}));
  EXPECT_FALSE(links.expand({0}, {.batch = ByteView("\x80\0\0\0\0\x01", 6)}));
  const Bytes plain = wire::encode(BatchHeader{}) + wire::encode(request(1));
  EXPECT_FALSE(links.expand({0}, {.batch = plain}));
}

TEST_F(CompactLinks, AnswersGoByTicketInAnyOrderAndOtherOutputsByName) {
  receive({0}, {request(1), request(2), request(3)}, 0b010);
  deliver(9, 2);
  deliver(9, 3);
  deliver(8, 1);
  deliver(8, 1);
  deliver(10, 4);
  deliver(10, CallId{});
  EXPECT_THAT(flush(),
              ElementsAre("9: urgent 5000 of 1", "9: ordinary 101 of 1", "8: ordinary 100 of 1",
                          "8: call 1", "10: call 4", "10: call 0"));
}

TEST_F(CompactLinks, ARestartedFrontendGetsNoTicketOfItsPredecessor) {
  receive({0}, {request(1), request(2)});
  deliver(9, 1);
  incarnation = {2};
  receive({0}, {request(3)});
  deliver(9, 2);
  deliver(9, 3);
  EXPECT_THAT(flush(), ElementsAre("9: ordinary 100 of 1", "9: call 2", "9: ordinary 100 of 2"));
}

TEST_F(CompactLinks, NoFrontendGivesATicketToAnothersCall) {
  receive({0}, {request(1), request(2)});
  receive({1}, {request(2)});
  deliver(9, 2);
  EXPECT_THAT(flush(), ElementsAre("9: ordinary 101 of 1"));
}

TEST_F(CompactLinks, AnswersArePlainAfterAPlainForwardAndOnADetour) {
  receive({0}, {request(1), request(2), request(3)});
  deliver(9, 1);
  links.received({0}, Forward{incarnation, {2}}, {});
  deliver(9, 2);
  EXPECT_THAT(flush(), ElementsAre("9: ordinary 100 of 1", "plain"));
  receive({0}, {}, 0, Via{1, 2});
  deliver(9, 3);
  EXPECT_THAT(flush(), ElementsAre("plain"));
}

// Far more are open than the table first has rows for, and they fill many datagrams.
TEST_F(CompactLinks, EveryAnswerNamesItsOwnCallHoweverManyAreOpen) {
  constexpr std::uint64_t kCalls = 6000;
  std::size_t by_ticket = 0;
  for (int round = 0; round < 4; ++round) {
    for (std::uint64_t call = 1; call <= kCalls; ++call) {
      first_tickets.ordinary = call;
      receive({0}, {request(call)});
    }
    for (std::uint64_t call = 1; call <= kCalls; ++call) {
      deliver(~call, request(call).call, Bytes(call % 100 == 0 ? kMaxOutputBody : 9, 'r'));
    }
    const std::vector outputs = flush();
    ASSERT_EQ(outputs.size(), kCalls);
    by_ticket = 0;
    for (std::uint64_t call = 1; const std::string& output : outputs) {
      const bool has_ticket = output == fmt::format("{}: ordinary {} of 1", ~call, call);
      ASSERT_TRUE(has_ticket || output == fmt::format("{}: call {}", ~call, call)) << output;
      by_ticket += has_ticket ? 1 : 0;
      ++call;
    }
  }
  EXPECT_EQ(by_ticket, kCalls) << "the table has grown";
}

}  // namespace
}  // namespace tidelock::nopaxos
