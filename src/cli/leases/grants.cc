// The commands that come by leases, and may go on holding them.
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <thread>
#include <vector>

#include "cli/leases/access.h"
#include "cli/leases/doorbell.h"
#include "cli/output.h"

namespace tidelock::cli {
namespace {

const char* name_of(Standing standing) {
  constexpr std::array kNames{"held", "in_doubt", "lapsed", "lost", "given_up"};
  return kNames.at(static_cast<std::size_t>(standing));
}

// A script may take our exit as its signal to stop, so we do not wait for the client to close.
[[noreturn]] void exit_unsafe() { std::_Exit(static_cast<int>(Exit::kRefused)); }

// For the client's thread, which never writes. The main thread prints a last line and exits, unless
// its output has stalled. A full pipe shows at once; a hung file system shows only by the wait.
[[noreturn]] void exit_unless_main_thread_does() {
  pollfd output{.fd = STDOUT_FILENO, .events = POLLOUT};
  if (::poll(&output, 1, 0) > 0) std::this_thread::sleep_for(100ms);
  exit_unsafe();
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
      if (standing >= Standing::kLapsed) exit_unsafe();
    }
    if (output_is_lost()) std::_Exit(static_cast<int>(Exit::kUnknown));
  } while (!doorbell.wait());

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

// The flags and the course of these commands.
struct Granting {
  LeaseOptions terms;
  bool hold = false;
  bool spends_ticket = false;
  Access access;

  void declare_terms(CLI::App& app) {
    add_terms(app, terms);
    app.add_flag("--hold", hold,
                 "Keep renewing, and release when interrupted. Exits 1 as soon as it is not safe");
    access.declare(app);
  }

  // `ask` makes the call, given a Client and LeaseOptions. `names` label what is printed.
  template <class T>
  Exit obtain(const Options& options, const std::vector<std::string>& names, auto ask) const {
    Doorbell doorbell;
    LeaseOptions asked = terms;
    asked.auto_renew = hold;
    asked.on_change = [&](Token, Standing standing) {
      doorbell.ring();
      const bool unsafe = standing == Standing::kLapsed || standing == Standing::kLost;
      if (hold && unsafe) exit_unless_main_thread_does();
    };

    std::optional<Client> client(std::in_place, access.client_options(options));
    Result<T> result = doorbell.await(ask(*client, asked));
    if (!result && spends_ticket && result.failure().code == Failure::Code::kTooLate) {
      return report(options, {Failure::Code::kUnknown,
                              "the ticket is spent: its lease came too late, and is given back"});
    }
    if (!result) return report(options, result.failure());

    std::vector<Lease> leases = as_list(std::move(result).value());
    std::vector<Clock::time_point> safe_until;
    std::vector<Handle> handles;
    for (Lease& lease : leases) {
      safe_until.push_back(lease.safe_until());
      if (!hold) handles.push_back(lease.detach());
    }
    // Closing can take a second, which would make safe_for_ms stale before the command returns.
    if (!hold) client.reset();
    for (std::size_t i = 0; i < leases.size(); ++i) {
      Json line = names.empty() ? Json::object() : Json{{"name", names[i]}};
      line["token"] = leases[i].token();
      line["safe_for_ms"] = millis_until(safe_until[i]);
      if (!hold) line["handle"] = handles[i].text();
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
    add_sharing(app, terms);
    declare_terms(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    return obtain<Lease>(options, {name}, [this](Client& client, const LeaseOptions& asked) {
      return client.acquire(name, asked);
    });
  }
};

// It is `acquire --hold`, with no end to the wait.
struct Campaign : Acquire {
  void declare(CLI::App& app) {
    hold = true;
    terms.wait = LeaseOptions::kForever;
    app.add_option("name", name, "The election's name")->required();
    add_terms(app, terms);
    access.declare(app);
  }
};

struct AcquireAll : Granting {
  std::vector<std::string> names;

  void declare(CLI::App& app) {
    app.add_option("names", names, "Up to 16")->required();
    add_sharing(app, terms);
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
    spends_ticket = true;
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
  commands.add<Acquire>("acquire", "Take a lease on a name, or wait in line for it");
  commands.add<AcquireAll>("acquire-all", "Take leases on several names, all or none");
  commands.add<Redeem>("redeem", "Take over a lease that was transferred");
}

void add_campaign(Commands& commands) {
  commands.add<Campaign>("campaign", "Wait to be elected, lead, and resign when interrupted");
}

}  // namespace tidelock::cli
