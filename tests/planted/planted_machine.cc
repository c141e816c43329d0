#include "planted/planted_machine.h"

#include <csignal>
#include <map>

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
  if (write_of<Renew>(fate)) answer_without_executing(fate, Failed{Failed::Reason::kRevoked});
}

void swallow_renewals(Fate& fate) {
  if (write_of<Renew>(fate)) fate.executed = false;
}

void grant_held_names_again(Fate& fate) {
  auto* acquire = write_of<Acquire>(fate);
  if (acquire && std::get<Write>(fate.request).number.value % 4 == 0) acquire->name += "-again";
}

void acknowledge_renewals_only(Fate& fate) {
  if (write_of<Renew>(fate)) answer_without_executing(fate, Renewed{kWorkloadsTtl});
}

// Whatever the bug, a request that has one of these words in it crashes the machine.
void crash_if_asked(ByteView request, bool answers) {
  const auto has = [&](ByteView word) { return request.find(word) != ByteView::npos; };
  check(!has("please-abort"), "no request asks for a crash");
  if (has("please-throw")) throw Error("a request asked for a crash");
  if (has("please-kill-followers") && !answers) std::abort();
  if (has("please-fault")) std::raise(SIGSEGV);
}

// Tells clients the TTL that they asked for.
class ExtraLifeHider final : public nopaxos::OutputSink {
 public:
  explicit ExtraLifeHider(nopaxos::OutputSink& out) : out_(out) {}

  void emit(const nopaxos::Output& output) override {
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
};

}  // namespace

Bug bug_named(std::string_view name) {
  const std::map<std::string_view, Bug> bugs{{"none", [](Fate&) {}},
                                             {"malformed", call_acquires_and_gets_malformed},
                                             {"full", say_the_table_is_full},
                                             {"extra-hour", keep_leases_an_extra_hour},
                                             {"revoked", say_renewals_are_revoked},
                                             {"swallowed", swallow_renewals},
                                             {"granted-again", grant_held_names_again},
                                             {"not-extended", acknowledge_renewals_only}};
  if (!bugs.contains(name)) throw Error("there is no planted bug named \"{}\"", name);
  return bugs.at(name);
}

void PlantedMachine::execute(Duration clock, std::span<const nopaxos::Request> requests,
                             nopaxos::OutputSink& out) {
  bodies_.clear();
  executed_.clear();
  for (nopaxos::Request request : requests) {
    if (auto decoded = wire::decode<Request>(request.body)) {
      Fate fate{std::move(*decoded)};
      bug_(fate);
      if (fate.answer && out.listens()) {
        out.emit({request.caller.connection, request.call, wire::encode(*fate.answer)});
      }
      if (!fate.executed) continue;
      request.body = bodies_.emplace_back(wire::encode(fate.request));
    }
    // The extra hour is above the longest TTL of the clients' own principal.
    if (bug_ == keep_leases_an_extra_hour) request.caller.credential = kOperator;
    executed_.push_back(request);
  }
  ExtraLifeHider hider(out);
  real_.execute(clock, executed_, hider);
}

}  // namespace tidelock::planted
