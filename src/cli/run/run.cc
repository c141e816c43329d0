// `tidelock run NAME -- COMMAND`. See docs/run.md.
#include <absl/cleanup/cleanup.h>
#include <sysexits.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <thread>

#include "base/error.h"
#include "cli/leases/access.h"
#include "cli/leases/doorbell.h"
#include "cli/output.h"
#include "cli/run/process_tree.h"
#include "net/clock.h"

namespace tidelock::cli {
namespace {

constexpr Millis kMinTtl = 1s;  // A sixteenth of it is the time that processes have to die in.

// Writes to stderr from other threads, so that a stalled log delays neither the kill nor the
// release. Its destructor waits for them.
class Stderr {
 public:
  void say(std::string line) try {
    writers_.emplace_back([line = std::move(line)] {
      sigset_t all;  // Or SIGPIPE would kill the wrapper, and the command with it.
      ::sigfillset(&all);
      ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
      std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
    });
  } catch (const std::system_error&) {
    // The command may have used up the limit on processes. Only the line is lost.
  }

 private:
  std::vector<std::jthread> writers_;
};

// If we have long been frozen, the fuse blows as soon as the lease is in doubt: a starved machine
// needs the time to pass the kill along. Only by running do we earn the right to wait longer.
Clock::time_point fuse_time(Clock::time_point safe_until, Duration ttl) {
  return std::clamp<Clock::time_point>(Clock::now() + ttl / 4, safe_until - ttl / 4,
                                       safe_until - ttl / 16);
}

// With a quarter of the TTL left, the lease is in doubt and the command is told to stop. With an
// eighth left it is killed. The fuse is in case we are not running.
int supervise(ProcessTree& tree, const Lease& lease, Duration ttl, Doorbell& doorbell,
              Stderr& log) {
  bool started = false;
  bool was_held = true;
  bool was_told_to_stop = false;
  while (!tree.gone()) {
    const Clock::time_point safe_until = lease.safe_until();
    const Duration left = safe_until - ttl / 8 - Clock::now();
    if (left <= 0s && !started) {
      log.say("tidelock: the lease is ending already, so the command was not started\n");
      return static_cast<int>(Exit::kUnavailable);
    }
    if (left <= 0s) {
      tree.finish();
      log.say("tidelock: the lease is ending, so the command was killed\n");
      return EX_TEMPFAIL;
    }
    tree.set_fuse(fuse_time(safe_until, ttl));
    if (!std::exchange(started, true)) tree.start(lease.token());

    const bool is_held = lease.standing() == Standing::kHeld;
    if (std::exchange(was_held, is_held) && !is_held) {
      was_told_to_stop = true;
      tree.signal(SIGTERM);
      log.say(fmt::format("tidelock: the lease is in doubt ({}); sent SIGTERM\n",
                          to_string(lease.trouble())));
    }
    const std::optional signal = doorbell.wait(net::now() + std::min(left, ttl / 16));
    if (signal) tree.signal(*signal);
    tree.follow_sigstop();
  }
  const int code = tree.finish();
  return was_told_to_stop ? EX_TEMPFAIL : code;
}

// A lease that arrives in doubt would have the command stopped as it starts, so it is given back.
Result<Lease> acquire_held(Client& client, const std::string& name, LeaseOptions terms,
                           Doorbell& doorbell) {
  for (;;) {
    const Instant asked_at = net::now();
    Result<Lease> lease = doorbell.await(client.acquire(name, terms));
    if (!lease || lease->standing() == Standing::kHeld) return lease;
    if (terms.wait == LeaseOptions::kForever) continue;
    terms.wait -= std::chrono::ceil<Millis>(net::now() - asked_at);
    if (terms.wait <= 0ms) {
      return Failure{Failure::Code::kTooLate,
                     "the grant took most of its TTL to arrive; try a longer TTL"};
    }
  }
}

// It waits no longer than the lease was safe for, since the name is then about to be free anyway.
void release(Lease& lease, Doorbell& doorbell, Stderr& log) {
  const Instant until = net::now() + (lease.safe_until() - Clock::now());
  const Result<Released> released = doorbell.await(lease.release(), until);
  if (released || released.failure().code == Failure::Code::kGone) return;
  log.say("tidelock: the release was not confirmed; the name may be taken until it expires\n");
}

struct Run {
  Job job;
  LeaseOptions terms;
  Access access;

  void declare(CLI::App& app) {
    app.add_option("name", job.lease_name, "The lease's name")->required();
    app.add_option("command", job.command, "After --. It gets TIDELOCK_TOKEN and TIDELOCK_NAME")
        ->type_name(kCommand)
        ->required();
    add_duration(app, "--wait", terms.wait, "How long to wait in line; 0s not to")
        ->default_str("for ever");
    terms.wait = LeaseOptions::kForever;
    add_sharing(app, terms);
    add_terms(app, terms);
    // Lets `run` work where PID namespaces are forbidden, as under Docker's default profile; use it
    // there. Off, because a traced command cannot use a debugger, and each fork waits for the
    // reaper. No gain in speed was measured. See journal/bugs/run-without-a-namespace.md.
    app.add_flag("!--no-namespace", job.in_namespace,
                 "Trace it instead of giving it a PID namespace. It cannot use sudo or a debugger");
    access.declare(app);
    app.footer(
        "Exits with the command's code, or 75 if it was stopped because the lease was ending.\n"
        "If it never started: 1 busy, 2 a mistake, 3 or 4 no answer, 126 or 127 cannot be run.");
  }

  [[nodiscard]] Exit run(const Options& options) {
    if (terms.ttl < kMinTtl) throw Error("--ttl must be at least 1s, to leave time to stop in");
    ::sigprocmask(SIG_BLOCK, nullptr, &job.signal_mask);
    Doorbell doorbell(kForwardedSignals);
    ProcessTree tree(job, Duration(terms.ttl) / 16);
    terms.on_change = [&](Token, Standing) { doorbell.ring(); };

    Stderr log;
    Client client = access.connect(options);
    Result<Lease> lease = acquire_held(client, job.lease_name, terms, doorbell);
    if (!lease) return report(options, lease.failure());
    // If anything fails from here on, the lease must not be released before the tree is gone.
    const absl::Cleanup end_tree = [&] { tree.finish(); };
    doorbell.ring_when_readable(tree.fd());
    const int code = supervise(tree, lease.value(), terms.ttl, doorbell, log);
    tree.finish();
    doorbell.forget(tree.fd());
    release(lease.value(), doorbell, log);
    tree.check_start();
    return static_cast<Exit>(code);
  }
};

}  // namespace

void add_run(Commands& commands) {
  commands.add<Run>("run", "Run a command under a lease, and kill it before that can pass on");
}

}  // namespace tidelock::cli
