// What the commands that act as a client share: their flags, and how they connect.
#pragma once

#include <string>

#include "api/administrator.h"
#include "cli/flags.h"
#include "tidelock/client.h"

namespace tidelock::cli {

CLI::Option* add_handle(CLI::App& app, const char* name, Handle& value, const std::string& help);
void add_terms(CLI::App& app, LeaseOptions& terms);  // --ttl, --value and --if-held.
void add_condition(CLI::App& app, std::optional<Condition>& condition);  // --if-held.
void add_sharing(CLI::App& app, LeaseOptions& terms);                    // --shared and --limit.

// The flags that every such command has.
struct Access {
  std::string key_file;
  Millis timeout = 5s;
  std::string address;
  std::string zone;
  const CLI::Option* config_flag = nullptr;

  void declare(CLI::App& app);
  [[nodiscard]] ClientOptions client_options(const Options& options) const;
  [[nodiscard]] Client connect(const Options& options) const;
  // With --key, or else the cluster key if this user can read it, or else the client key.
  [[nodiscard]] api::Administrator connect_as_admin(const Options& options) const;
  [[nodiscard]] api::Setup setup_as_admin(
      const Options& options) const;  // The same, with no sources.
};

}  // namespace tidelock::cli
