// The C++ caller of steps/callers.py, which says what it must do.
#include <iostream>
#include <iterator>
#include <sstream>

#include "tidelock/client.h"

namespace {

using namespace std::chrono_literals;
using namespace tidelock;

std::string code_of(const Failure& failure) {
  if (failure.code == Failure::Code::kBusy) return "busy";
  if (failure.code == Failure::Code::kUnknown) return "unknown";
  if (failure.code == Failure::Code::kNotExecuted) return "not_executed";
  if (failure.code == Failure::Code::kConflict) return "conflict";
  return failure.code == Failure::Code::kGone ? "gone" : "other";
}

class Stepper {
 public:
  Stepper(Millis retry_for, Millis resolve_for)
      : client_({.retry_for = retry_for, .resolve_for = resolve_for}) {}

  std::string answer(const std::string& call, const std::vector<std::string>& words) {
    const LeaseOptions terms{.ttl = 120s, .wait = 600s};
    if (call == "wait") return keep(client_.acquire(words[0], terms).wait());
    if (call == "some") {
      Result<std::vector<Lease>> won = client_.acquire_all(words, {.ttl = terms.ttl}, 1).wait();
      return won ? keep(std::move(won.value().at(0))) : code_of(won.failure());
    }
    if (call == "preempt") {
      return keep(client_.preempt(words[0], terms, std::stoull(words[1])).wait());
    }
    if (call == "adopt" || call == "redeem") {
      const Handle handle = Handle::parse(words[0]).value_or(Handle{});
      return keep(call == "adopt" ? client_.adopt(handle).wait()
                                  : client_.redeem(handle, {.ttl = terms.ttl}).wait());
    }
    if (call == "put") {
      const std::string value(std::stoul(words[2]), 'v');
      return tell(client_.space(words[0]).put(words[1], value, {.if_revision = 0}).wait());
    }
    if (call == "delete") {
      return tell(client_.space(words[0]).erase(words[1], {std::stoull(words[2])}).wait());
    }
    Lease& lease = leases_.back();
    if (call == "hand-off") return tell(lease.hand_off().wait());
    if (call == "transfer") {
      Result<Handle> ticket = lease.transfer().wait();
      return ticket ? "ok " + ticket->text() : code_of(ticket.failure());
    }
    return tell(lease.acquire_gang(words, {.wait = call == "gang" ? terms.wait : 0ms}).wait());
  }

 private:
  std::string keep(Result<Lease> lease) {
    if (!lease) return code_of(lease.failure());
    return "ok " + leases_.emplace_back(std::move(lease).value()).handle().text();
  }

  template <class T>
  std::string tell(const Result<T>& result) {
    return result ? "ok " + leases_.back().handle().text() : code_of(result.failure());
  }

  Client client_;
  std::vector<Lease> leases_;
};

}  // namespace

int main(int /*argc*/, char** argv) try {
  Stepper stepper(std::stoi(argv[1]) * 1s, std::stoi(argv[2]) * 1s);
  for (std::string call, rest; std::cin >> call && std::getline(std::cin, rest);) {
    std::istringstream words(rest);
    std::cout << stepper.answer(call, {std::istream_iterator<std::string>(words), {}}) << '\n'
              << std::flush;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
