#include "planted/planted_machine.h"

#include <csignal>
#include <map>
#include <set>
#include <thread>

#include "base/check.h"
#include "base/error.h"
#include "wire/codec.h"

namespace tidelock::planted {
namespace {

using namespace leases;

constexpr Millis kExtraLife = 1h;
constexpr Millis kWorkloadsTtl = 500ms;

template <class Operation>
Operation* write_of(Fate& fate) {
  auto* write = std::get_if<Write>(&fate.request);
  return write ? std::get_if<Operation>(&write->operation) : nullptr;
}

bool renews(Fate& fate) {
  return write_of<Renew>(fate) || std::holds_alternative<KeepAlive>(fate.request);
}

void answer_without_executing(Fate& fate, Result answer) {
  fate.executed = false;
  fate.answer = std::move(answer);
}

void call_acquires_and_gets_malformed(Fate& fate) {
  if (!write_of<Acquire>(fate) && !std::holds_alternative<Get>(fate.request)) return;
  answer_without_executing(fate, Failed{Failed::Reason::kInvalid});
}

void say_the_table_is_full(Fate& fate) {
  if (write_of<Acquire>(fate)) answer_without_executing(fate, Failed{Failed::Reason::kFull});
}

void keep_leases_an_extra_hour(Fate& fate) {
  if (auto* acquire = write_of<Acquire>(fate)) acquire->terms.ttl += kExtraLife;
}

void say_renewals_are_revoked(Fate& fate) {
  if (renews(fate)) answer_without_executing(fate, Failed{Failed::Reason::kRevoked});
}

// If the frontends got no answer either, they would rightly have lease time slowed down.
void swallow_renewals(Fate& fate) {
  if (!renews(fate)) return;
  fate.executed = false;
  fate.garbled = true;
}

// They are executed, so local validities lapse and no lease is lost.
void say_renewals_are_denied(Fate& fate) {
  if (renews(fate)) fate.answer = Failed{Failed::Reason::kDenied};
}

void read_slowly(Fate& fate) {
  if (std::holds_alternative<Get>(fate.request)) std::this_thread::sleep_for(25ms);
}

void send_needless_notices(Fate& fate) { fate.needless_notices = 4; }

void grant_held_names_again(Fate& fate) {
  auto* acquire = write_of<Acquire>(fate);
  if (acquire && std::get<Write>(fate.request).number.value % 4 == 0) acquire->name += "-again";
}

void acknowledge_renewals_only(Fate& fate) {
  if (write_of<Renew>(fate)) answer_without_executing(fate, Renewed{kWorkloadsTtl});
}

void forget_clients_after_four_writes(Fate& fate) {
  const auto* write = std::get_if<Write>(&fate.request);
  if (write && write->number.value > 4)
    answer_without_executing(fate, Failed{Failed::Reason::kUnknownClient});
}

void keep_one_result_for_each_client(Fate& fate) {
  const auto* write = std::get_if<Write>(&fate.request);
  if (write && write->number > write->acknowledged.next())
    answer_without_executing(fate, Failed{Failed::Reason::kTooManyInFlight});
}

// No answer to a write shows it.
void store_another_value(Fate& fate) {
  if (auto* acquire = write_of<Acquire>(fate)) acquire->terms.value = "wrong";
}

// Whatever the bug, a request that has one of these words in it crashes the machine.
void crash_if_asked(ByteView request, bool answers) {
  const auto has = [&](ByteView word) { return request.find(word) != ByteView::npos; };
  check(!has("please-abort"), "no request asks for a crash");
  if (has("please-throw")) throw Error("a request asked for a crash");
  if (has("please-kill-followers") && !answers) std::abort();
  if (has("please-fault")) std::raise(SIGSEGV);
}

using Call = std::pair<nopaxos::ConnectionId, nopaxos::CallId>;

// Tells clients the TTL that they asked for, and drops the answers that the bug has replaced.
class OutputFilter final : public nopaxos::OutputSink {
 public:
  OutputFilter(nopaxos::OutputSink& out, const std::set<Call>& answered)
      : out_(out), answered_(answered) {}

  void emit(const nopaxos::Output& output) override {
    if (answered_.contains({output.connection, output.call})) return;
    auto result =
        output.call != nopaxos::CallId{} ? wire::decode<Result>(output.body) : std::nullopt;
    if (!result) return out_.emit(output);
    if (auto* granted = std::get_if<Granted>(&*result)) granted->ttl %= kExtraLife;
    if (auto* renewed = std::get_if<Renewed>(&*result)) renewed->ttl %= kExtraLife;
    out_.emit({output.connection, output.call, wire::encode(*result)});
  }
  [[nodiscard]] bool listens() const override { return out_.listens(); }
  void begin_request(const nopaxos::Request& request) override {
    out_.begin_request(request);
    crash_if_asked(request.body, out_.listens());
  }
  void end_requests() override { out_.end_requests(); }

 private:
  nopaxos::OutputSink& out_;
  const std::set<Call>& answered_;
};

}  // namespace

Bug bug_named(std::string_view name) {
  const std::map<std::string_view, Bug> bugs{{"none", [](Fate&) {}},
                                             {"malformed", call_acquires_and_gets_malformed},
                                             {"full", say_the_table_is_full},
                                             {"extra-hour", keep_leases_an_extra_hour},
                                             {"revoked", say_renewals_are_revoked},
                                             {"swallowed", swallow_renewals},
                                             {"denied", say_renewals_are_denied},
                                             {"slow-reads", read_slowly},
                                             {"talkative", send_needless_notices},
                                             {"forgetful", forget_clients_after_four_writes},
                                             {"one-result", keep_one_result_for_each_client},
                                             {"other-value", store_another_value},
                                             {"granted-again", grant_held_names_again},
                                             {"not-extended", acknowledge_renewals_only}};
  if (!bugs.contains(name)) throw Error("there is no planted bug named \"{}\"", name);
  return bugs.at(name);
}

void PlantedMachine::execute(Duration clock, std::span<const nopaxos::Request> requests,
                             nopaxos::OutputSink& out) {
  bodies_.clear();
  executed_.clear();
  std::set<Call> answered;
  for (nopaxos::Request request : requests) {
    if (auto decoded = wire::decode<Request>(request.body)) {
      Fate fate{std::move(*decoded)};
      bug_(fate);
      if ((fate.answer || fate.garbled) && out.listens()) {
        const Bytes body = fate.garbled ? Bytes(4, '\xff') : wire::encode(*fate.answer);
        out.emit({request.caller.connection, request.call, body});
        answered.emplace(request.caller.connection, request.call);
      }
      for (unsigned i = 0; i < fate.needless_notices && out.listens(); ++i) {
        out.emit({request.caller.connection, {}, Bytes(1000, '?')});
      }
      if (!fate.executed) continue;
      request.body = bodies_.emplace_back(wire::encode(fate.request));
    }
    // The extra hour is above the longest TTL of the clients' own principal.
    if (bug_ == keep_leases_an_extra_hour) request.caller.credential = kOperator;
    executed_.push_back(request);
  }
  OutputFilter filter(out, answered);
  real_.execute(clock, executed_, filter);
}

void PlantedMachine::read(std::span<const nopaxos::Request> requests, nopaxos::OutputSink& out) {
  for (const nopaxos::Request& request : requests) {
    Fate fate{wire::decode<Request>(request.body).value_or(Watch{})};
    bug_(fate);
    if (fate.answer) {
      out.emit({request.caller.connection, request.call, wire::encode(*fate.answer)});
    } else {
      real_.read({&request, 1}, out);
    }
  }
}

}  // namespace tidelock::planted
