// The commands that read and write records.
#include <fstream>
#include <iostream>

#include "api/records.h"
#include "base/error.h"
#include "cli/leases/access.h"
#include "cli/leases/follow.h"
#include "cli/records/record_json.h"

namespace tidelock::cli {
namespace {

void print_records(const Options& options, const std::vector<Record>& records) {
  std::vector<Json> lines;
  lines.reserve(records.size());
  for (const Record& record : records) lines.push_back(record_json(record));
  print_all(options, lines);
}

// It reads one byte more than is allowed, so an endless file is refused too.
std::string read_value(const std::string& file) {
  std::ifstream opened;
  if (file != "-") opened.open(file, std::ios::binary);
  std::istream& in = file == "-" ? std::cin : opened;
  std::string value(leases::kMaxRecordValue + 1, '\0');
  in.read(value.data(), std::ssize(value));
  if (in)
    throw Error("{} has over {} bytes, which is the most for a value", file, value.size() - 1);
  if (!in.eof() || in.bad()) throw Error("cannot read {}: {}", file, net::last_error());
  value.resize(in.gcount());
  return value;
}

struct InSpace {
  std::string space;
  std::string key;
  Access access;

  void declare_space(CLI::App& app) { app.add_option("space", space, "Its name")->required(); }
};

struct Writing : InSpace {
  WriteOptions how;

  void declare_conditions(CLI::App& app) {
    app.add_option(
           "--if-revision", how.if_revision,
           "Exit 1 unless the record has not changed since this; with 0, unless it is absent")
        ->type_name("REVISION");
    add_condition(app, how.if_held);
    access.declare(app);
    app.footer("Needs the admin right to the space's name, or the cluster key.");
  }
  [[nodiscard]] Exit commit(const Options& options,
                            std::variant<Commit::Put, Commit::Erase> change) const {
    const bool erases = std::holds_alternative<Commit::Erase>(change);
    api::Administrator admin = access.connect_as_admin(options);
    return conclude(options, admin.space(space).commit(api::commit_of(std::move(change), how)),
                    [&](const Committed& done) {
                      Json json{{"revision", done.revision}};
                      if (erases) json["deleted"] = done.deleted;
                      return json;
                    });
  }
};

struct PutRecord : Writing {
  std::string value;
  CLI::Option* word = nullptr;
  std::string file;

  void declare(CLI::App& app) {
    declare_space(app);
    app.add_option("key", key, "Up to 1,024 bytes")->required();
    word = app.add_option("value", value, "Up to 65,536 bytes")->type_name(kValue);
    app.add_option("--file", file, "Take the value from this file; - is standard input")
        ->type_name("FILE")
        ->excludes(word);
    declare_conditions(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    if (word->count() == 0 && file.empty()) throw Error("give a value, or --file");
    return commit(options, Commit::Put{key, file.empty() ? value : read_value(file)});
  }
};

struct DeleteRecord : Writing {
  bool is_prefix = false;

  void declare(CLI::App& app) {
    declare_space(app);
    app.add_option("key", key, "It is no error if there is no such record")
        ->type_name(kPrefix)
        ->required();
    declare_conditions(app);
    app.add_flag("--prefix", is_prefix, "All the keys that start with this, up to 1,024")
        ->excludes("--if-revision");
  }
  [[nodiscard]] Exit run(const Options& options) const {
    return commit(options, Commit::Erase{is_prefix ? KeyRange::prefix(key) : KeyRange::only(key)});
  }
};

struct GetRecord : InSpace {
  bool raw = false;

  void declare(CLI::App& app) {
    declare_space(app);
    app.add_option("key", key, "Exits 1 if there is no such record")->required();
    app.add_flag("--raw", raw, "Print only the value, byte for byte")->excludes("--json");
    access.declare(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    Client client = access.connect(options);
    Result<std::optional<Record>> found = client.space(space).get(key).wait();
    if (!found) return report(options, found.failure());
    const std::optional<Record>& record = found.value();
    if (!record) return report(options, {Failure::Code::kGone, "there is no such record"});
    raw ? write_output(record->value) : print(options, record_json(*record));
    return Exit::kDone;
  }
};

struct ListRecords : InSpace {
  ListOptions how;

  void declare(CLI::App& app) {
    declare_space(app);
    app.add_option("prefix", key, "Only the keys that start with this")->type_name(kPrefix);
    app.add_option("--limit", how.limit, "Only the first so many")->type_name("N");
    app.add_option("--at", how.at, "As of this revision, instead of the newest")
        ->type_name("REVISION");
    access.declare(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    Client client = access.connect(options);
    Result<Records> list = client.space(space).list(KeyRange::prefix(key), how).wait();
    if (!list) return report(options, list.failure());
    print_records(options, list->records);
    return Exit::kDone;
  }
};

struct WatchRecords : InSpace {
  RecordWatchOptions how;
  bool initial = false;

  void declare(CLI::App& app) {
    declare_space(app);
    app.add_option("prefix", key, "Only the keys that start with this")->type_name(kPrefix);
    app.add_option("--after", how.after, "Resume after this revision, instead of the newest")
        ->type_name("REVISION");
    app.add_flag("--initial", initial, "First show every record, as of one revision")
        ->excludes("--after");
    add_duration(app, "--interval", how.interval, "How often to ask for news");
    access.declare(app);
  }
  [[nodiscard]] Exit run(const Options& options) const {
    Client client = access.connect(options);
    RecordWatchOptions from = how;
    if (initial) {
      Result<Records> list = client.space(space).list(KeyRange::prefix(key)).wait();
      if (!list) return report(options, list.failure());
      print_records(options, list->records);
      from.after = list->revision;
    }
    Result<RecordWatch> watch = client.space(space).watch(KeyRange::prefix(key), from).wait();
    if (!watch) return report(options, watch.failure());
    print(options, {{"revision", watch->revision()}, {"watching", key}});
    return follow(options, watch.value(),
                  [&](const RecordChanges& news) { print_records(options, news.changes); });
  }
};

}  // namespace

void add_records(Commands& commands) {
  commands.add<PutRecord>("put-record", "Store a permanent value under a key");
  commands.add<GetRecord>("get-record", "Show a key's value and its revisions");
  commands.add<DeleteRecord>("delete-record", "Delete a record, or all under a prefix");
  commands.add<ListRecords>("list-records", "Show the records under a prefix, as of one revision");
  commands.add<WatchRecords>("watch-records", "Show each change to the records under a prefix");
}

}  // namespace tidelock::cli
