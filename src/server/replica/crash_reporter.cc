#include "server/replica/crash_reporter.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <exception>
#include <utility>
#include <vector>

#include "base/last_words.h"
#include "leases/machine/gang_at_work.h"
#include "leases/operations/principal.h"
#include "nopaxos/execution.h"

namespace tidelock::server {
namespace {

constexpr std::array kFatalSignals{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV};
constexpr std::size_t kExcerptBytes = 100;

thread_local const CrashReporter* reporter_here = nullptr;
std::array<struct sigaction, NSIG> previous_actions{};

// Lets one thread handle the fatal signals. The crash may be a stack overflow.
class SignalStack {
 public:
  SignalStack() {
    const stack_t stack{.ss_sp = bytes_.data(), .ss_size = bytes_.size()};
    ::sigaltstack(&stack, &previous_);
    sigset_t fatal;
    ::sigemptyset(&fatal);
    for (const int signal : kFatalSignals) ::sigaddset(&fatal, signal);
    ::pthread_sigmask(SIG_UNBLOCK, &fatal, nullptr);
  }
  SignalStack(const SignalStack&) = delete;
  ~SignalStack() { ::sigaltstack(&previous_, nullptr); }

 private:
  std::vector<char> bytes_ = std::vector<char>(128 << 10);
  stack_t previous_{};
};

void on_fatal_signal(int signal, siginfo_t* info, void* /*context*/) {
  if (reporter_here != nullptr) reporter_here->report();
  ::sigaction(signal, &previous_actions[signal], nullptr);
  // A faulting instruction runs again and faults again. A signal that was sent must be sent again.
  if (info->si_code <= 0) ::raise(signal);
}

}  // namespace

CrashReporter::CrashReporter(std::string server, Tell tell)
    : server_(std::move(server)), tell_(std::move(tell)) {
  struct sigaction action {};
  action.sa_sigaction = on_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : kFatalSignals) ::sigaction(signal, &action, &previous_actions[signal]);
}

CrashReporter::~CrashReporter() {
  for (const int signal : kFatalSignals) ::sigaction(signal, &previous_actions[signal], nullptr);
}

CrashReporter::Scope::Scope(const CrashReporter& reporter) {
  thread_local const SignalStack kStack;
  reporter_here = &reporter;
}

CrashReporter::Scope::~Scope() {
  if (std::uncaught_exceptions() > 0) reporter_here->report();
  reporter_here = nullptr;
}

// The heap and the log's thread may be broken, so the line is built on the stack and written here.
void CrashReporter::report() const {
  const nopaxos::Execution& execution = nopaxos::this_threads_execution;
  if (execution.slot == nopaxos::Slot{}) return;
  fmt::basic_memory_buffer<char, 1024> line;
  fmt::format_to(fmt::appender(line),
                 R"(level=critical server={} event="state machine crashed" slot={})", server_,
                 execution.slot.value);
  const auto quote = [&](ByteView key, ByteView text) {
    fmt::format_to(fmt::appender(line), R"( {}=")", key);
    for (const char byte : text.substr(0, kExcerptBytes)) {
      line.push_back(absl::ascii_isprint(byte) && byte != '"' && byte != '\\' ? byte : '.');
    }
    line.push_back('"');
  };
  const leases::GangAtWork::Note& gang = leases::GangAtWork::note;
  if (const nopaxos::Request* request = execution.request) {
    const nopaxos::ConnectionId connection = request->caller.connection;
    fmt::format_to(fmt::appender(line), " principal={} connection={:016x}{:016x}",
                   leases::principal_of(request->caller.credential), connection.high,
                   connection.low);
    quote("excerpt", request->body);
  } else if (gang.size > 0) {
    fmt::format_to(fmt::appender(line), " principal={}", gang.owner);
  }
  if (gang.size > 0) quote("gang", {gang.name.data(), gang.size});
  fmt::format_to(fmt::appender(line), " advice=\"see docs/runbook.md#{}\"\n",
                 "a-request-crashes-the-replicas");
  write_last_words({line.data(), line.size()});
  if (tell_) tell_(execution.slot);
}

}  // namespace tidelock::server
