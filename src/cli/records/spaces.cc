// The commands that manage spaces of records.
#include "cli/leases/access.h"
#include "cli/output.h"

namespace tidelock::cli {
namespace {

using leases::RecordWrite;

Json space_json(const SpaceInfo& space) {
  return {{"space", space.name},
          {"records", space.records},
          {"revision", space.revision},
          {"floor", space.floor},
          {"live_bytes", space.live_bytes},
          {"kept_bytes", space.kept_bytes},
          {"max_bytes", space.max_bytes},
          {"rate", space.rate}};
}

struct ManagingSpace {
  std::string name;
  Access access;

  // A shell often has a client's key in TIDELOCK_KEY, and that could never do this.
  void declare_access(CLI::App& app) {
    access.declare(app);
    app.get_option("--key")->envname("");
  }
  void declare_quota(CLI::App& app, auto& bytes, auto& rate) {
    app.add_option("name", name, "Up to 64 bytes of printable ASCII, without spaces")->required();
    app.add_option("--max-bytes", bytes, "Its quota. Records may take half, and history the rest")
        ->type_name("N")
        ->capture_default_str();
    app.add_option("--rate", rate, "How many records its commits may guard or change in a second")
        ->type_name("N")
        ->capture_default_str();
    declare_access(app);
  }
  [[nodiscard]] Exit change(const Options& options, decltype(RecordWrite::step) step) const {
    api::Administrator admin = access.connect_as_admin(options);
    return conclude(options, admin.change_space({name, std::move(step)}), space_json);
  }
};

struct AddSpace : ManagingSpace {
  leases::SpaceQuota quota;

  void declare(CLI::App& app) {
    declare_quota(app, quota.bytes, quota.rate);
    app.footer(
        "Needs the cluster key. To let a program write records there:\n"
        "  tidelock set-principal PRINCIPAL --admin NAME");
  }
  [[nodiscard]] Exit run(const Options& options) const {
    return change(options, RecordWrite::Add{quota});
  }
};

struct SetSpace : ManagingSpace {
  RecordWrite::Set set;

  void declare(CLI::App& app) {
    declare_quota(app, set.bytes, set.rate);
    app.footer("Needs the cluster key.");
  }
  [[nodiscard]] Exit run(const Options& options) const { return change(options, set); }
};

struct RemoveSpace : ManagingSpace {
  void declare(CLI::App& app) {
    app.add_option("name", name, "It must have no records")->required();
    declare_access(app);
    app.footer("Needs the cluster key.");
  }
  [[nodiscard]] Exit run(const Options& options) const {
    return change(options, RecordWrite::Remove{});
  }
};

struct ListSpaces {
  std::string prefix;
  Access access;

  void declare(CLI::App& app) {
    app.add_option("prefix", prefix, "Only the names that start with this")->type_name(kPrefix);
    access.declare(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    Result<std::vector<SpaceInfo>> spaces = access.connect_as_admin(options).spaces(prefix);
    if (!spaces) return report(options, spaces.failure());
    for (const SpaceInfo& space : spaces.value()) print(options, space_json(space));
    return Exit::kDone;
  }
};

}  // namespace

void add_spaces(Commands& commands) {
  commands.add<AddSpace>("add-space", "Make a space for records");
  commands.add<SetSpace>("set-space", "Change a space's quota or its rate");
  commands.add<RemoveSpace>("remove-space", "Remove an empty space");
  commands.add<ListSpaces>("spaces", "Show the spaces, and how full each is");
}

}  // namespace tidelock::cli
