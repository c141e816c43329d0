// The commands that come by leases, and may go on holding them.
#include <sys/signalfd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <future>
#include <vector>

#include "cli/lease_commands.h"
#include "net/poller.h"

namespace tidelock::cli {
namespace {

// Wakes the main thread for news from the client, or for a signal to stop. Make it before the
// client, whose threads must inherit the signal mask.
class Doorbell {
 public:
  Doorbell() {
    sigset_t stops;
    sigemptyset(&stops);
    for (const int signal : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&stops, signal);
    pthread_sigmask(SIG_BLOCK, &stops, nullptr);
    signals_ = net::Descriptor(::signalfd(-1, &stops, SFD_CLOEXEC), "watch for signals");
    poller_.watch(signals_.get(), kSignal);
    poller_.watch(news_.fd());
  }

  void ring() const { news_.wake(); }
  // False once the process has been told to stop.
  [[nodiscard]] bool wait() {
    const std::span ready = poller_.wait_until(kNever);
    news_.clear();
    return std::ranges::count(ready, kSignal, &net::Ready::token) == 0;
  }

 private:
  static constexpr std::uint64_t kSignal = 1;

  net::Descriptor signals_;
  net::Waker news_;
  net::Poller poller_;
};

const char* name_of(Standing standing) {
  constexpr std::array kNames{"held", "in_doubt", "lapsed", "lost", "given_up"};
  return kNames.at(static_cast<std::size_t>(standing));
}

// Reports each change of standing, until it is interrupted or a lease is no longer safe.
Exit keep(const Options& options, std::vector<Lease>& leases, Doorbell& doorbell) {
  std::vector<Standing> known(leases.size(), Standing::kHeld);
  do {
    for (std::size_t i = 0; i < leases.size(); ++i) {
      const Standing standing = leases[i].standing();
      if (std::exchange(known[i], standing) == standing) continue;
      print(options, {{"token", leases[i].token()},
                      {"standing", name_of(standing)},
                      {"safe_for_ms", millis_until(leases[i].safe_until())}});
      // A script may take our exit as its signal to stop, so we do not wait for the client to
      // close.
      if (standing >= Standing::kLapsed) std::_Exit(static_cast<int>(Exit::kRefused));
    }
  } while (doorbell.wait());

  Exit exit = Exit::kDone;
  for (Lease& lease : leases) {
    exit = std::max(exit, conclude(options, lease.release(), [&](Released) {
                      return Json{{"token", lease.token()}, {"released", true}};
                    }));
  }
  return exit;
}

std::vector<Lease> as_list(std::vector<Lease> leases) { return leases; }
std::vector<Lease> as_list(Lease lease) {
  std::vector<Lease> leases;
  leases.push_back(std::move(lease));
  return leases;
}

// The flags and the course of all three commands.
struct Granting {
  LeaseOptions terms;
  bool hold = false;
  Access access;

  void declare_terms(CLI::App& app) {
    add_duration(app, "--ttl", terms.ttl, "How long the lease lasts unless it is renewed");
    app.add_option("--value", terms.value, "Up to 256 bytes for others to read");
    app.add_flag("--hold", hold,
                 "Keep renewing, and release when interrupted. Exits 1 as soon as it is not safe");
    access.declare(app);
  }

  void declare_sharing(CLI::App& app) {
    CLI::Option* shared = app.add_flag_callback(
        "--shared", [this] { terms.limit = LeaseOptions::kShared; }, "Share it with other sharers");
    app.add_option("--limit", terms.limit, "Share it among at most this many: a semaphore")
        ->check(CLI::Range(LeaseOptions::kExclusive, LeaseOptions::kShared))
        ->excludes(shared);
  }

  // `ask` makes the call, given a Client and LeaseOptions. `names` label what is printed.
  template <class T>
  Exit obtain(const Options& options, const std::vector<std::string>& names, auto ask) const {
    Doorbell doorbell;
    std::promise<Result<T>> promise;
    std::future<Result<T>> future = promise.get_future();
    LeaseOptions asked = terms;
    asked.auto_renew = hold;
    asked.on_change = [&](Token, Standing) { doorbell.ring(); };

    Client client = access.connect(options);
    ask(client, asked).then([&](Result<T> result) {
      promise.set_value(std::move(result));
      doorbell.ring();
    });
    while (future.wait_for(0s) != std::future_status::ready) {
      if (!doorbell.wait()) return report(options, {Failure::Code::kUnknown, "interrupted"});
    }
    Result<T> result = future.get();
    if (!result) return report(options, result.failure());

    std::vector<Lease> leases = as_list(std::move(result).value());
    for (std::size_t i = 0; i < leases.size(); ++i) {
      Json line = names.empty() ? Json::object() : Json{{"name", names[i]}};
      line["token"] = leases[i].token();
      line["safe_for_ms"] = millis_until(leases[i].safe_until());
      if (!hold) line["handle"] = leases[i].detach().text();
      print(options, line);
    }
    return hold ? keep(options, leases, doorbell) : Exit::kDone;
  }
};

struct Acquire : Granting {
  std::string name;

  void declare(CLI::App& app) {
    app.add_option("name", name, "Printable ASCII without spaces, up to 255 bytes")->required();
    add_duration(app, "--wait", terms.wait, "How long to wait in line if the name is busy");
    declare_sharing(app);
    declare_terms(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    return obtain<Lease>(options, {name}, [this](Client& client, const LeaseOptions& asked) {
      return client.acquire(name, asked);
    });
  }
};

struct AcquireAll : Granting {
  std::vector<std::string> names;

  void declare(CLI::App& app) {
    app.add_option("names", names, "Up to 16")->required();
    declare_sharing(app);
    declare_terms(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    return obtain<std::vector<Lease>>(options, names,
                                      [this](Client& client, const LeaseOptions& asked) {
                                        return client.acquire_all(names, asked);
                                      });
  }
};

struct Redeem : Granting {
  Handle ticket;

  void declare(CLI::App& app) {
    add_handle(app, "ticket", ticket, "What transfer printed");
    declare_terms(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    return obtain<Lease>(options, {}, [this](Client& client, const LeaseOptions& asked) {
      return client.redeem(ticket, asked);
    });
  }
};

}  // namespace

void add_lease_grants(Commands& commands) {
  commands.begin_family("Getting a lease");
  commands.add<Acquire>("acquire", "Take a lease on a name, or wait in line for it");
  commands.add<AcquireAll>("acquire-all", "Take leases on several names, all or none");
  commands.add<Redeem>("redeem", "Take over a lease that was transferred");
}

}  // namespace tidelock::cli
