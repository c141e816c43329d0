// What every command of `tidelock` shares.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "config/config.h"

namespace tidelock::cli {

enum class Exit {
  kDone = 0,
  kRefused = 1,      // The answer is no: the lease is held, the token is stale, a check failed.
  kError = 2,        // A bad flag, file or key, or a failure on this machine. Error gives this.
  kUnavailable = 3,  // The cluster is not serving, and nothing was done.
  kUnknown = 4,      // The request may or may not have taken effect.
};

inline constexpr const char* kLocalConfig = "local/tidelock.toml";
// That of `tidelock up` in this folder, or else the package's, if either exists.
[[nodiscard]] std::string default_config_file();

struct Options {
  std::string config_file = default_config_file();
  // Output that a script can parse; use it there. Off, since people read text. There is no gain to
  // measure, and no journal entry.
  bool json = false;

  [[nodiscard]] config::Config load_config() const { return config::load(config_file); }
  // With the members and the addresses that the running servers know. It needs the cluster key.
  [[nodiscard]] config::Config load_cluster() const;
};

// A command is a struct whose fields are its arguments:
//
//   struct Greet {
//     std::string name;
//     void declare(CLI::App& app) { app.add_option("name", name, "Whom to greet")->required(); }
//     Exit run(const Options& options) const;
//   };
class Commands {
 public:
  explicit Commands(const std::string& version);

  // The heading in --help for the commands added next.
  void begin_family(std::string heading) { family_ = std::move(heading); }

  template <class Command>
  void add(const std::string& name, const std::string& summary,
           const std::shared_ptr<Command>& command = std::make_shared<Command>()) {
    entries_.push_back({.name = name,
                        .summary = summary,
                        .family = family_,
                        .declare = [command](CLI::App& app) { command->declare(app); },
                        .run = [this, command] { return command->run(options_); }});
  }
  // A command that another program, beside this one, reads and runs in place of this process.
  void delegate(const std::string& name, const std::string& summary, const std::string& program);

  // Runs the command that the arguments name, and reports any failure.
  Exit run(std::span<const std::string> words);

  [[nodiscard]] CLI::App& table();  // With every command in it.

 private:
  // Declaring every command's flags takes most of a millisecond, so each waits until it is needed.
  struct Entry {
    std::string name;
    std::string summary;
    std::string family;
    std::function<void(CLI::App&)> declare;
    std::function<Exit()> run;
    std::string program;      // In place of those two, for a delegated command.
    CLI::App* app = nullptr;  // Once it is declared.
  };

  CLI::App& declared(Entry& entry);
  Exit dispatch(std::span<const std::string> words);

  CLI::App app_;
  Options options_;
  std::string family_;
  std::vector<Entry> entries_;
};

void add_all(Commands& commands);

// Each adds a few related commands; add_all() calls them.
void add_lease_grants(Commands& commands);
void add_campaign(Commands& commands);
void add_lease_changes(Commands& commands);
void add_lease_reads(Commands& commands);
void add_why(Commands& commands);
void add_lease_watches(Commands& commands);
void add_gangs(Commands& commands);
void add_records(Commands& commands);
void add_spaces(Commands& commands);
void add_audit(Commands& commands);
void add_election_watches(Commands& commands);
void add_run(Commands& commands);
void add_up(Commands& commands);
void add_operations(Commands& commands);
void add_trust_disks(Commands& commands);
void add_accept_loss(Commands& commands);
void add_shorten_wait(Commands& commands);
void add_servers(Commands& commands);
void add_monitoring(Commands& commands);
void add_gateway(Commands& commands);
void add_etcd(Commands& commands);
void add_maintenance(Commands& commands);
void add_reconfiguration(Commands& commands);
void add_member_commands(Commands& commands);
void add_backups(Commands& commands);
void add_principals(Commands& commands);
void add_cluster_key(Commands& commands);

}  // namespace tidelock::cli
