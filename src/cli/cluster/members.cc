// The commands that list, add and remove the servers of a running cluster.
#include "admin/members/members.h"
#include "admin/moves.h"

#include "admin/founding/init.h"
#include "admin/members/member_change.h"
#include "admin/status/zones.h"
#include "cli/cluster/changing.h"
#include "cli/cluster/operating.h"
#include "config/members.h"
#include "seal/key_file.h"

namespace tidelock::cli {
namespace {

using server::Member;

// `init` and `restore` refuse a file with a [members] table. So a file gets that table only with
// the first change of its replicas or sequencers, or if it `needs_version`: a proxy with a reused
// index would otherwise exit on hearing an earlier list.
std::optional<config::Path> rewrite_members(const Options& options, config::Config present,
                                            bool needs_version = false) {
  const nopaxos::MemberList in_file = list_members(options.load_config());
  const nopaxos::MemberList now = list_members(present);
  if (!needs_version && !in_file.group.has_changed() && now.replicas == in_file.replicas &&
      now.sequencers == in_file.sequencers) {
    present.members_version = {};
  }
  return server::rewrite_config(options.config_file, present);
}

// The change is committed by now, so a file that cannot be written is no failure.
std::string save_member_file(const Options& options, const server::MemberChange& change) {
  try {
    const std::optional copy = rewrite_members(options, change.result(), change.reuses_index());
    return fmt::format("{} now lists the present members{}", options.config_file,
                       copy ? ", and its earlier text is kept in " + copy->string() : "");
  } catch (const std::runtime_error& error) {
    return fmt::format("{} is outdated ({}); run `tidelock members --save` on a writable copy",
                       options.config_file, error.what());
  }
}

Exit answer_addition(const Options& options, Member member, const server::MemberChange& change) {
  const config::Config& config = change.result();
  const std::uint64_t id = id_of(member, config).value;
  std::string text =
      fmt::format("added {}{}\n{}\ncopy that file and the cluster key to {}, and there run:\n",
                  member.name(), member.role == Member::Role::kReplica ? ", as a learner" : "",
                  save_member_file(options, change), address_of(member, config).host());
  if (member.role == Member::Role::kReplica) {
    text += fmt::format(
        "  mkdir -p {}\n  tidelock {}\n"
        "it becomes a voter once it has caught up; `tidelock wait-healthy` waits for that",
        config.replicas[member.index].data.string(), member.name());
  } else {
    text += "  tidelock " + member.name();
  }
  return answer(options, {{member.role_name(), member.index}, {"id", id}}, text);
}

void add_zone_of_member(CLI::App& app, std::string& zone) {
  app.add_option("--zone", zone, "Its zone; needed if the other servers have zones")
      ->type_name("NAME");
}

struct ListMembers {
  // Rewrites the configuration file. Off, since a listing should change nothing. Use it before
  // copying the file to a new machine. There is no gain to measure. See
  // journal/changing-members.md.
  bool save = false;

  void declare(CLI::App& app) {
    app.add_flag("--save", save, "Also write them into the configuration file");
    app.footer("Needs the cluster key. The file may be outdated, if any server in it answers.");
  }

  static std::string_view state_of(Member member, const server::ClusterStatus& status) {
    if (member.role == Member::Role::kReplica) {
      if (status.leader() == member.index) return "leader";
      return status.group().voters[member.index] ? "voter" : "learner";
    }
    if (member.role != Member::Role::kSequencer) return "member";
    return status.active_sequencer() == member.index ? "stamping" : "standby";
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const config::Config file = options.load_config();
    const nopaxos::MemberList committed =
        server::committed_members(file).value_or(nopaxos::MemberList{});
    const config::Config listed = with_members(file, committed);
    const config::Config config = with_moves(listed, server::find_moves(listed));
    const server::ClusterStatus status = server::Operator(config).survey(kSurveyTimeout);
    if (status.silent()) return fail_unserved(options, status, config);
    constexpr auto kRow = "{:<13} {:<9} {:<8} {:<17} {}";
    std::string text = fmt::format(kRow, "SERVER", "STATE", "ANSWERS", "ID", "ADDRESS");
    Json members = Json::array();
    for (const Member member : server::members_of(config)) {
      if (member.role == Member::Role::kController) continue;
      const bool answers = status.process(member) != nullptr;
      const std::uint64_t id = id_of(member, config).value;
      const std::string address = address_of(member, config).text();
      members.push_back({{"role", member.role_name()},
                         {"index", member.index},
                         {"state", state_of(member, status)},
                         {"answers", answers},
                         {"id", id},
                         {"address", address}});
      text += '\n' + fmt::format(kRow, member.name(), state_of(member, status),
                                 answers ? "yes" : "no", id, address);
      if (const std::string zone = zone_of(member, config); !zone.empty()) {
        members.back()["zone"] = zone;
        text += " in " + zone;
      }
    }
    const nopaxos::Membership group = status.group();
    text += fmt::format("\n{} voters, of which {} are a majority", group.size(), group.majority());
    std::vector<std::uint8_t> unlisted;
    for (std::uint8_t index = 0; index < nopaxos::kMaxProxies; ++index) {
      if (((committed.proxies & ~proxy_bits(config)) >> index & 1) != 0) unlisted.push_back(index);
    }
    if (!unlisted.empty()) {
      text += fmt::format("\nthe cluster also has {}, whose addresses this file lacks",
                          names_of(Member::Role::kProxy, unlisted));
    }
    if (save && config.members_version != file.members_version) {
      const std::optional copy = rewrite_members(options, listed);
      if (copy) text += "\nthe file's earlier text is kept in " + copy->string();
    }
    return answer(options,
                  {{"version", config.members_version.value},
                   {"voters", group.size()},
                   {"majority", group.majority()},
                   {"members", members},
                   {"unlisted_proxies", unlisted}},
                  text);
  }
};

struct AddReplica {
  std::string address;
  std::string data;
  std::string zone;

  void declare(CLI::App& app) {
    app.add_option("address", address, "Where the other servers will reach it")
        ->type_name("HOST:PORT")
        ->required();
    app.add_option("--data", data, "Its data directory; by default, named like the others'")
        ->type_name("DIRECTORY");
    add_zone_of_member(app, zone);
    app.footer(
        "Needs the cluster key. The replica is a learner until it runs and has caught up, and the\n"
        "leader then makes it a voter. See docs/members.md.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    config::Replica replica{
        net::HostPort::parse(address),
        data.empty() ? "" : config::Path(options.config_file).parent_path() / data};
    replica.zone = zone;
    return run_change(options, [&] {
      server::MemberChange change(options.load_config());
      const Member member = change.add_replica(replica);
      return answer_addition(options, member, change);
    });
  }
};

template <Member::Role kRole>
struct AddFrontend {
  std::string client_address;
  std::string peer_address;
  std::string zone;

  void declare(CLI::App& app) {
    app.add_option("client_address", client_address, "Where clients will reach it")
        ->type_name("HOST:PORT")
        ->required();
    app.add_option("peer_address", peer_address, "Where the other servers will reach it")
        ->type_name("HOST:PORT")
        ->required();
    add_zone_of_member(app, zone);
    app.footer("Needs the cluster key. No other server is restarted. See docs/members.md.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const config::Sequencer frontend{
        net::HostPort::parse(client_address), net::HostPort::parse(peer_address), {}, zone};
    return run_change(options, [&] {
      server::MemberChange change(options.load_config());
      const Member member = change.add_frontend(kRole, frontend);
      return answer_addition(options, member, change);
    });
  }
};

template <Member::Role kRole>
struct RemoveMember {
  unsigned index = 0;

  void declare(CLI::App& app) {
    add_index(app, "index", index);
    app.footer(
        "Needs the cluster key. If the server runs, it hands over its work and exits.\n"
        "See docs/members.md.");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const Member member{kRole, static_cast<std::uint8_t>(index)};
    return run_change(options, [&] {
      server::MemberChange change(options.load_config());
      change.remove(member);
      return answer(options, {{member.role_name(), index}},
                    fmt::format("removed {}, which now exits; turn off whatever restarts it\n{}",
                                member.name(), save_member_file(options, change)));
    });
  }
};

}  // namespace

config::Config Options::load_cluster() const { return server::as_running(load_config()); }

void add_member_commands(Commands& commands) {
  using enum Member::Role;
  commands.add<ListMembers>("members", "List the replicas, sequencers and proxies");
  commands.add<AddReplica>("add-replica", "Add a replica, which votes once it has caught up");
  commands.add<RemoveMember<kReplica>>("remove-replica", "Remove a replica, even the leader");
  commands.add<AddFrontend<kSequencer>>("add-sequencer", "Add a standby sequencer");
  commands.add<RemoveMember<kSequencer>>("remove-sequencer", "Remove a sequencer");
  commands.add<AddFrontend<kProxy>>("add-proxy", "Add a proxy");
  commands.add<RemoveMember<kProxy>>("remove-proxy", "Remove a proxy");
}

}  // namespace tidelock::cli
