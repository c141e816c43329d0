// The commands that come by leases, and may go on holding them.
#include <algorithm>
#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <system_error>
#include <thread>
#include <vector>

#include "base/error.h"
#include "cli/leases/access.h"
#include "cli/leases/doorbell.h"
#include "cli/leases/lifeline.h"
#include "cli/leases/reader.h"
#include "cli/leases/scribes.h"
#include "cli/output.h"
#include "net/clock.h"

namespace tidelock::cli {
namespace {

const char* name_of(Standing standing) {
  constexpr std::array kNames{"held", "in_doubt", "lapsed", "lost", "given_up"};
  return kNames.at(static_cast<std::size_t>(standing));
}

void print_standing(const Options& options, Token token, Standing standing, Millis::rep safe_for) {
  print(options, {{"token", token}, {"standing", name_of(standing)}, {"safe_for_ms", safe_for}});
}

// A script may take our exit as its signal to stop, so we wait for neither the client nor the log.
[[noreturn]] void exit_now(const Scribes& scribes, Exit exit) {
  scribes.finish(net::now() + 1ms);
  std::_Exit(static_cast<int>(exit));
}

// Exits at a given time, unless it is destroyed first.
std::jthread exit_at(Clock::time_point time, Exit exit) {
  return std::jthread([=](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, stop, time - Clock::now(), [] { return false; });
    if (!stop.stop_requested()) std::_Exit(static_cast<int>(exit));
  });
}

// The part of a command that goes on holding its leases. Make it before the client.
class Keeper {
 public:
  Keeper(const Options& options, Doorbell& doorbell, const Lifeline::Choice& choice)
      : options_(options), doorbell_(doorbell), lifeline_(choice, doorbell) {
    doorbell.ring_when_readable(scribes_.fd());
    doorbell.ring_when_readable(scribes_.abandoned_fd());
  }

  // Whether nobody is left to hear of a grant.
  [[nodiscard]] bool abandoned() const {
    return scribes_.abandoned() || lifeline_.named_process_has_exited();
  }

  // For any thread.
  void exit_if_unsafe(Token token, Standing standing) {
    if (standing != Standing::kLapsed && standing != Standing::kLost) return;
    const std::scoped_lock only_one(exiting_);
    print_standing(options_, token, standing, 0);
    exit_now(scribes_, Exit::kRefused);
  }

  // Reports each change of standing, until it is interrupted, a lease is no longer safe, or the
  // lifeline is cut.
  Exit keep(std::vector<Lease>& leases) {
    std::vector<Standing> known(leases.size(), Standing::kHeld);
    bool is_orphan = false;  // As of before the last look for a signal, which asks for a release.
    do {
      for (std::size_t i = 0; i < leases.size(); ++i) {
        const Standing standing = leases[i].standing();
        if (std::exchange(known[i], standing) == standing) continue;
        exit_if_unsafe(leases[i].token(), standing);
        const std::scoped_lock not_after_the_last_line(exiting_);
        print_standing(options_, leases[i].token(), standing, millis_until(leases[i].safe_until()));
      }
      scribes_.check();
      if (output_is_lost()) exit_now(scribes_, Exit::kUnknown);
      if (is_orphan) {
        // It does not release, since the program's workers may rely on the last safe_for_ms.
        warn("tidelock: the program that this serves has gone, so the lease is left to expire\n");
        exit_now(scribes_, Exit::kUnknown);
      }
      is_orphan = lifeline_.is_cut(scribes_);
    } while (!doorbell_.wait());
    return release(leases);
  }

  // Once the client has closed.
  void finish() const { scribes_.finish(interrupted_ ? net::now() + kLastLines : kNever); }

 private:
  static constexpr Duration kLastLines = 100ms;

  Exit release(std::vector<Lease>& leases) {
    const Lease& first_to_end = *std::ranges::min_element(leases, {}, &Lease::safe_until);
    interrupted_ = true;
    try {
      deadline_ = exit_at(first_to_end.safe_until(), Exit::kUnknown);
    } catch (const std::system_error&) {  // The client still releases them as it closes.
      return fail(options_, Exit::kUnknown, "no thread could be started to await the release");
    }
    // A lease that was still kept while we awaited another's release could lapse, and exit 1 would
    // then say that nothing was released.
    std::vector<Pending<Released>> releases;
    releases.reserve(leases.size());
    for (Lease& lease : leases) releases.push_back(lease.release());
    Exit exit = Exit::kDone;
    for (std::size_t i = 0; i < leases.size(); ++i) {
      exit = std::max(exit, conclude(options_, std::move(releases[i]), [&](Released) {
                        return Json{{"token", leases[i].token()}, {"released", true}};
                      }));
    }
    return exit;
  }

  const Options& options_;
  Doorbell& doorbell_;
  Lifeline lifeline_;
  Scribes scribes_;
  std::mutex exiting_;
  bool interrupted_ = false;
  std::jthread deadline_;  // For a release that gets no answer.
};

std::vector<Lease> as_list(std::vector<Lease> leases) { return leases; }
std::vector<Lease> as_list(Lease lease) {
  std::vector<Lease> leases;
  leases.push_back(std::move(lease));
  return leases;
}

// The flags and the course of these commands.
struct Granting {
  LeaseOptions terms;
  // Keeps the lease past its TTL. Off, since the command then does not return. Use it to hold a
  // name by hand; for a job, `run` also stops the work. There is no gain to measure. See
  // journal/bugs/holders-that-could-not-exit.md.
  bool hold = false;
  // Lets a successor adopt a lease that is held. Off, since a holder's output often goes to a log.
  // Use it for a runner that restarts. There is no gain to measure. See journal/adoption.md.
  bool shows_handle = false;
  Lifeline::Choice lifeline;
  Access access;

  void declare_terms(CLI::App& app) {
    add_terms(app, terms);
    declare_holding(app);
  }
  void declare_holding(CLI::App& app) {
    app.add_flag("--hold", hold,
                 "Keep renewing, and release when interrupted. Exits 1 as soon as it is not safe");
    app.add_flag("--show-handle", shows_handle, "With --hold, print the handle too, for `adopt`");
    lifeline.declare(app);
    access.declare(app);
  }

  // `ask` makes the call, given a Client and LeaseOptions. `names` label what is printed.
  template <class T>
  Exit obtain(const Options& options, const std::vector<std::string>& names, auto ask) const {
    if (!hold && (lifeline.process || lifeline.reader)) {
      throw Error("--while-pid and --while-read need --hold");
    }
    Doorbell doorbell;
    if (!hold) return take<T>(options, names, ask, doorbell, nullptr);
    Keeper keeper(options, doorbell, lifeline);
    Exit exit{};
    try {
      exit = take<T>(options, names, ask, doorbell, &keeper);
    } catch (const std::runtime_error& error) {  // It must be said before the output ends.
      exit = fail(options, Exit::kError, error.what());
    }
    keeper.finish();
    return exit;
  }

  template <class T>
  Exit take(const Options& options, const std::vector<std::string>& names, auto ask,
            Doorbell& doorbell, Keeper* keeper) const {
    LeaseOptions asked = terms;
    asked.auto_renew = hold;
    asked.on_change = [&doorbell, keeper](Token token, Standing standing) {
      if (keeper != nullptr) keeper->exit_if_unsafe(token, standing);
      doorbell.ring();
    };

    std::optional<Client> client;
    if (hold) {
      client.emplace(start_engine_with_reader(access.client_options(options)));
    } else {
      client.emplace(access.client_options(options));
    }
    const auto abandoned = [keeper] { return keeper != nullptr && keeper->abandoned(); };
    Result<T> result = doorbell.await(ask(*client, asked), kNever, abandoned);
    if (!result) return report(options, result.failure());

    std::vector<Lease> leases = as_list(std::move(result).value());
    std::vector<Clock::time_point> safe_until;
    std::vector<Handle> handles;
    for (Lease& lease : leases) {
      safe_until.push_back(lease.safe_until());
      handles.push_back(hold ? lease.handle() : lease.detach());
    }
    // Closing can take a second, which would make safe_for_ms stale before the command returns.
    if (!hold) client.reset();
    for (std::size_t i = 0; i < leases.size(); ++i) {
      Json line = names.empty() ? Json::object() : Json{{"name", leases[i].name()}};
      line["token"] = leases[i].token();
      line["safe_for_ms"] = millis_until(safe_until[i]);
      if (!hold || shows_handle) line["handle"] = handles[i].text();
      print(options, line);
    }
    return keeper != nullptr ? keeper->keep(leases) : Exit::kDone;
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
    lifeline.declare(app);
    access.declare(app);
  }
};

struct AcquireAll : Granting {
  std::vector<std::string> names;
  std::optional<std::size_t> count;

  void declare(CLI::App& app) {
    app.add_option("names", names, "Up to 16, or up to 64 with --count")->required();
    app.add_option("--count", count, "Take only the first so many that are free, or else none")
        ->check(CLI::Range(std::size_t{1}, leases::kMaxMembers));
    add_sharing(app, terms);
    declare_terms(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    return obtain<std::vector<Lease>>(options, names,
                                      [this](Client& client, const LeaseOptions& asked) {
                                        return client.acquire_all(names, asked, count);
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

struct Adopt : Granting {
  Handle saved;

  void declare(CLI::App& app) {
    add_handle(app, "handle", saved,
               "Unless it was handed off, this waits for its deadline. Once the request has left, "
               "it also waits out any outage. --timeout limits neither wait");
    add_condition(app, terms.if_held);
    declare_holding(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    return obtain<Lease>(options, {}, [this](Client& client, const LeaseOptions& asked) {
      return client.adopt(saved, {asked.auto_renew, asked.on_change, asked.if_held});
    });
  }
};

struct Preempt : Granting {
  std::string name;
  std::optional<Token> victim;

  void declare(CLI::App& app) {
    app.add_option("name", name, "The key needs the admin right to it")->required();
    app.add_option("--token", victim, "Revoke only this holder; exit 1 if others have its place");
    add_duration(app, "--wait", terms.wait, "How long to wait for the holders to go")
        ->default_str("for ever");
    add_sharing(app, terms);
    declare_terms(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    return obtain<Lease>(options, {name}, [this](Client& client, const LeaseOptions& asked) {
      return client.preempt(name, asked, victim);
    });
  }
};

}  // namespace

void add_lease_grants(Commands& commands) {
  commands.add<Acquire>("acquire", "Take a lease on a name, or wait in line for it");
  commands.add<AcquireAll>("acquire-all", "Take leases on several names, all or none");
  commands.add<Redeem>("redeem", "Take over a lease that was transferred");
  commands.add<Adopt>("adopt",
                      "Take over a lease from an earlier process, whose handle stops working");
  commands.add<Preempt>("preempt", "Revoke a name's holders, and take it ahead of every waiter");
}

void add_campaign(Commands& commands) {
  commands.add<Campaign>("campaign", "Wait to be elected, lead, and resign when interrupted");
}

}  // namespace tidelock::cli
