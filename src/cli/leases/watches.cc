// The commands that wait for leases to change.
#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "api/actor_json.h"
#include "cli/leases/access.h"
#include "cli/leases/follow.h"
#include "cli/output.h"
#include "leases/operations/events.h"

namespace tidelock::cli {
namespace {

Json to_json(const Change& change) {
  Json json{{"revision", change.revision},
            {"change", name(static_cast<leases::Event>(change.kind))},
            {"name", change.name},
            {"token", change.token}};
  if (change.replaces != 0) json["replaces"] = change.replaces;
  if (!change.value.empty()) json["value"] = change.value;
  api::add_actor(json, change.by, change.in_gang);
  if (change.revoked) json["revoked"] = true;
  if (change.preempted) json["preempted"] = true;
  if (change.unrenewed > 0ms) json["unrenewed_ms"] = change.unrenewed.count();
  return json;
}

struct Following {
  std::string subject;
  WatchOptions how;
  Access access;

  void declare_pace(CLI::App& app) {
    add_duration(app, "--interval", how.interval, "How often to ask for news");
    access.declare(app);
  }
};

struct WatchPrefix : Following {
  bool initial = false;

  void declare(CLI::App& app) {
    app.add_option("prefix", subject, "Only the names that start with this")->type_name(kPrefix);
    app.add_option("--after", how.after, "Resume after this revision, instead of the newest")
        ->type_name("REVISION");
    app.add_flag("--initial", initial, "First show every holder, as of one revision")
        ->excludes("--after");
    declare_pace(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    Client client = access.connect(options);
    WatchOptions from = how;
    if (initial) {
      Result<Mirror> mirror = client.mirror(subject).wait();
      if (!mirror) return report(options, mirror.failure());
      const Snapshot snapshot = Mirror(std::move(mirror).value()).snapshot();
      print_all(options, snapshot.names);
      from.after = snapshot.revision;
    }
    Result<Watch> watch = client.watch(subject, from).wait();
    if (!watch) return report(options, watch.failure());
    print(options, {{"revision", watch->revision()}, {"watching", subject}});
    return follow(options, watch.value(), [&](const Changes& news) {
      std::vector<Json> lines;
      lines.reserve(news.changes.size());
      for (const Change& change : news.changes) lines.push_back(to_json(change));
      print_all(options, lines);
    });
  }
};

struct Observe : Following {
  void declare(CLI::App& app) {
    app.add_option("name", subject, "The election's name")->required();
    declare_pace(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    Client client = access.connect(options);
    Result<Observation> observation = client.observe(subject, how.interval).wait();
    if (!observation) return report(options, observation.failure());
    std::optional<std::pair<Token, std::string>> shown;
    return follow(options, observation.value(), [&](const std::optional<Holder>& leader) {
      const Token token = leader ? leader->token : 0;
      const std::pair<Token, std::string> seen{token, leader ? leader->value : ""};
      if (std::exchange(shown, seen) == seen) return;
      Json line{{"name", subject}, {"has_leader", leader.has_value()}};
      if (leader) line.update({{"token", token}, {"value", leader->value}});
      print(options, line);
    });
  }
};

// Only the leader can stop believing before its deadline, so from outside this is a revocation.
struct Resign {
  static constexpr Millis kPollInterval{100};

  std::string name;
  Access access;

  void declare(CLI::App& app) {
    app.add_option("name", name, "The election's name. Exits 1 if nobody leads")->required();
    access.declare(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    Client client = access.connect(options);
    for (std::optional<Token> deposed;; std::this_thread::sleep_for(kPollInterval)) {
      Result<NameInfo> info = client.get(name).wait();
      if (!info && deposed)
        return report(options, {Failure::Code::kUnknown, "it is revoked, but was not seen to end"});
      if (!info) return report(options, info.failure());
      // A ticket counts, since the leader whose term is being adopted may believe until it ends.
      const auto term = std::ranges::find(info->holders, 1U, &Holder::limit);
      const bool is_vacant = term == info->holders.end();
      if (deposed && (is_vacant || term->token != deposed)) {
        print(options, {{"token", *deposed}, {"resigned", true}});
        return Exit::kDone;
      }
      if (is_vacant) return report(options, {Failure::Code::kGone, "nobody leads " + name});
      if (deposed) continue;  // If a second revocation failed, that would hide the first.
      Result<Revocation> revocation = access.connect_as_admin(options).revoke(name, term->token);
      if (!revocation) return report(options, revocation.failure());
      if (revocation->holders > 0) deposed = term->token;  // Or else it has just passed on.
    }
  }
};

}  // namespace

void add_lease_watches(Commands& commands) {
  commands.add<WatchPrefix>("watch", "Show each change to the names under a prefix, in order");
}

void add_election_watches(Commands& commands) {
  commands.add<Observe>("observe", "Show who leads an election, and each new leader");
  commands.add<Resign>("resign", "Make an election's leader step down, and wait until it has");
}

}  // namespace tidelock::cli
