#include "cli/commands.h"

#include <fmt/core.h>

#include <cstdlib>

#include "cli/output.h"

namespace tidelock::cli {
namespace {

constexpr const char* kExitCodes = R"(Exit codes:
  0  done
  1  refused: the answer is no
  2  error: a bad flag, file or key, or a failure on this machine
  3  unavailable: the cluster is not serving, and nothing was done
  4  unknown: the request may or may not have taken effect)";

}  // namespace

Commands::Commands(const std::string& version)
    : app_("Tidelock: replicated leases and locks.", "tidelock") {
  // Not envname(): through the commands that were not chosen, that would override the flag.
  if (const char* file = std::getenv("TIDELOCK_CONFIG")) options_.config_file = file;
  app_.set_version_flag("--version", version);
  app_.footer(kExitCodes);
  app_.require_subcommand(0, 1);
}

CLI::App& Commands::add(const std::string& name, const std::string& summary,
                        std::function<Exit()> run) {
  CLI::App& command = *app_.add_subcommand(name, summary)->group(family_);
  command
      .add_option("-c,--config", options_.config_file, "The cluster's file; or set TIDELOCK_CONFIG")
      ->type_name("FILE")
      ->capture_default_str();
  command.add_flag("--json", options_.json, "Print JSON instead of text");
  command.callback([this, run = std::move(run)] { exit_ = run(); });
  return command;
}

Exit Commands::run(int argc, char** argv) {
  try {
    app_.parse(argc, argv);
    if (!app_.get_subcommands().empty()) return exit_;
    fmt::print(stderr, "{}", app_.help());
    return Exit::kError;
  } catch (const CLI::Success& help_or_version) {
    app_.exit(help_or_version);
    return Exit::kDone;
  } catch (const CLI::ParseError& error) {
    return fail(options_, Exit::kError, fmt::format("{}; see --help", error.what()));
  } catch (const std::runtime_error& error) {
    return fail(options_, Exit::kError, error.what());
  }
}

}  // namespace tidelock::cli
