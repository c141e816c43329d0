// The commands that extend, change or end a lease, or keep a name from being granted.
#include "cli/leases/access.h"
#include "cli/output.h"

namespace tidelock::cli {
namespace {

struct WithHandle {
  Handle handle;
  Access access;

  void declare(CLI::App& app) {
    add_handle(app, "handle", handle, "What acquire printed");
    access.declare(app);
  }
};

struct Renew : WithHandle {
  Millis ttl{};

  void declare(CLI::App& app) {
    add_duration(app, "--ttl", ttl, "From now; by default, the TTL that it was granted");
    WithHandle::declare(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    // The client closes here, which can take a second, and safe_for_ms is worked out after that.
    Result<Clock::time_point> safe_until = access.connect(options).renew(handle, ttl).wait();
    if (!safe_until) return report(options, safe_until.failure());
    print(options, {{"token", handle.token}, {"safe_for_ms", millis_until(safe_until.value())}});
    return Exit::kDone;
  }
};

struct Release : WithHandle {
  [[nodiscard]] Exit run(const Options& options) const {
    return conclude(options, access.connect(options).release(handle), [&](Released) {
      return Json{{"token", handle.token}, {"released", true}};
    });
  }
};

struct Transfer : WithHandle {
  [[nodiscard]] Exit run(const Options& options) const {
    return conclude(options, access.connect(options).transfer(handle), [](Handle ticket) {
      return Json{{"ticket", ticket.text()}};
    });
  }
};

struct HandOff : WithHandle {
  [[nodiscard]] Exit run(const Options& options) const {
    return conclude(options, access.connect(options).hand_off(handle), [&](HandedOff) {
      return Json{{"token", handle.token}, {"handed_off", true}};
    });
  }
};

struct SetValue : WithHandle {
  std::string value;
  std::optional<Condition> if_held;

  void declare(CLI::App& app) {
    app.add_option("--value", value, "Up to 256 bytes for others to read")
        ->type_name(kValue)
        ->required();
    add_condition(app, if_held);
    WithHandle::declare(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    return conclude(options, access.connect(options).set_value(handle, value, if_held),
                    [&](ValueSet) {
                      return Json{{"token", handle.token}, {"value", value}};
                    });
  }
};

struct Uncordon {
  std::string name;
  std::optional<std::string> reason;
  std::optional<Condition> if_held;
  Access access;

  void declare(CLI::App& app) {
    app.add_option("name", name, "Its holders and waiters stay")->required();
    add_condition(app, if_held);
    access.declare(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    Result<CordonState> state = access.connect_as_admin(options).set_cordon(name, reason, if_held);
    if (!state) return report(options, state.failure());
    print(options, {{"name", name},
                    {"cordoned", reason.has_value()},
                    {"changed", state->changed},
                    {"holder_count", state->holders}});
    return Exit::kDone;
  }
};

struct Cordon : Uncordon {
  void declare(CLI::App& app) {
    app.add_option("--reason", reason.emplace(), "Up to 128 bytes for others to read")
        ->type_name(kValue);
    Uncordon::declare(app);
  }
};

struct Revoke {
  std::string name;
  std::optional<Token> token;
  // Clears the wait queue, and leaves the holders. Off, since live waiters lose their places. Use
  // it on a queue that is full of unwanted ones. There is no gain to measure. It has no journal
  // entry of its own; journal/bugs/exit-codes-that-lied.md has its exit code.
  bool waiters = false;
  std::optional<Condition> if_held;
  Access access;

  void declare(CLI::App& app) {
    app.add_option("name", name, "Its holders keep it until their deadlines")->required();
    CLI::Option* one = app.add_option("--token", token, "Revoke only this holder");
    add_condition(app, if_held);
    app.add_flag("--waiters", waiters, "Clear its line instead; live waiters join it again")
        ->excludes(one, "--if-held");
    access.declare(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    api::Administrator admin = access.connect_as_admin(options);
    if (waiters) {
      Result<std::uint32_t> cleared = admin.clear_wait_queue(name);
      if (!cleared) return report(options, cleared.failure());
      print(options, {{"name", name}, {"cleared", cleared.value()}});
      return Exit::kDone;
    }
    Result<Revocation> revoked = admin.revoke(name, token, if_held);
    if (!revoked) return report(options, revoked.failure());
    print(options, {{"name", name},
                    {"revoked", revoked->holders},
                    {"free_in_ms", revoked->remaining.count()}});
    return Exit::kDone;
  }
};

}  // namespace

void add_lease_changes(Commands& commands) {
  commands.add<Renew>("renew", "Extend a lease");
  commands.add<Release>("release", "Give up a lease or a ticket");
  commands.add<Transfer>("transfer", "Give up a lease for a ticket that another can redeem");
  commands.add<HandOff>("hand-off",
                        "Give up a lease, for a successor to adopt with the same token");
  commands.add<SetValue>("set-value", "Change a lease's value, and keep its token");
  commands.add<Revoke>("revoke", "Stop the holders of a name from renewing, or clear its line");
  commands.add<Cordon>("cordon", "Refuse new grants of a name, until uncordon");
  commands.add<Uncordon>("uncordon", "Let a cordoned name be granted again");
}

}  // namespace tidelock::cli
