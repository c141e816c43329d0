#include "server/replica/crash_reporter.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <utility>

#include "base/last_words.h"
#include "leases/principal.h"

namespace tidelock::server {
namespace {

constexpr std::array kFatalSignals{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV};
constexpr std::size_t kExcerptBytes = 100;

thread_local const CrashReporter* reporter = nullptr;
std::array<struct sigaction, NSIG> previous_actions{};
stack_t previous_stack{};
std::array<char, 128 << 10> signal_stack;  // The crash may be a stack overflow.

void on_fatal_signal(int signal, siginfo_t* info, void* /*context*/) {
  if (reporter != nullptr) reporter->report();
  ::sigaction(signal, &previous_actions[signal], nullptr);
  // A faulting instruction runs again and faults again. A signal that was sent must be sent again.
  if (info->si_code <= 0) ::raise(signal);
}

}  // namespace

CrashReporter::CrashReporter(std::string server, const nopaxos::Execution& execution)
    : server_(std::move(server)), execution_(execution) {
  reporter = this;
  const stack_t stack{.ss_sp = signal_stack.data(), .ss_size = signal_stack.size()};
  ::sigaltstack(&stack, &previous_stack);
  struct sigaction action {};
  action.sa_sigaction = on_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : kFatalSignals) ::sigaction(signal, &action, &previous_actions[signal]);
}

CrashReporter::~CrashReporter() {
  for (const int signal : kFatalSignals) ::sigaction(signal, &previous_actions[signal], nullptr);
  ::sigaltstack(&previous_stack, nullptr);
  reporter = nullptr;
}

// The heap and the log's thread may be broken, so the line is built on the stack and written here.
void CrashReporter::report() const {
  if (execution_.slot == nopaxos::Slot{}) return;
  fmt::basic_memory_buffer<char, 1024> line;
  fmt::format_to(fmt::appender(line),
                 R"(level=critical server={} event="state machine crashed" slot={})", server_,
                 execution_.slot.value);
  if (const nopaxos::Request* request = execution_.request) {
    const nopaxos::ConnectionId connection = request->caller.connection;
    fmt::format_to(fmt::appender(line), R"( principal={} connection={:016x}{:016x} excerpt=")",
                   leases::principal_of(request->caller.credential), connection.high,
                   connection.low);
    for (const char byte : request->body.substr(0, kExcerptBytes)) {
      line.push_back(absl::ascii_isprint(byte) && byte != '"' && byte != '\\' ? byte : '.');
    }
    line.push_back('"');
  }
  fmt::format_to(fmt::appender(line), " advice=\"see docs/runbook.md#{}\"\n",
                 "a-request-crashes-the-replicas");
  write_last_words({line.data(), line.size()});
}

}  // namespace tidelock::server
