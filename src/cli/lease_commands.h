// What the commands that talk to the lease service share: their flags, and how they print.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "cli/commands.h"
#include "tidelock/client.h"

namespace tidelock::cli {

using Json = nlohmann::ordered_json;

CLI::Option* add_duration(CLI::App& app, const char* flag, Millis& value, const std::string& help);
CLI::Option* add_handle(CLI::App& app, const char* name, Handle& value, const std::string& help);
void add_terms(CLI::App& app, LeaseOptions& terms);    // --ttl and --value.
void add_sharing(CLI::App& app, LeaseOptions& terms);  // --shared and --limit.

// The flags that every such command has.
struct Access {
  std::string key_file;
  Millis timeout = 5s;

  void declare(CLI::App& app);
  [[nodiscard]] Client connect(const Options& options) const;
};

// Prints a flat object on one line: as JSON, or as key=value pairs.
void print(const Options& options, const Json& fields);
// In text, one line for the name and one for each holder.
void print(const Options& options, const NameInfo& info);
[[nodiscard]] Exit report(const Options& options, const Failure& failure);

// Prints the fields that `describe` finds in the result, or else the failure.
template <class T>
[[nodiscard]] Exit conclude(const Options& options, Pending<T> call, auto describe) {
  Result<T> result = call.wait();
  if (!result) return report(options, result.failure());
  print(options, describe(result.value()));
  return Exit::kDone;
}

[[nodiscard]] Millis::rep millis_until(Clock::time_point time);  // Zero if it is past.

}  // namespace tidelock::cli
