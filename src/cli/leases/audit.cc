// `tidelock audit`: records a trail, or answers a question from one. See docs/audit.md.
#include <fmt/format.h>

#include "api/calls.h"
#include "api/setup.h"
#include "base/error.h"
#include "cli/leases/access.h"
#include "cli/leases/doorbell.h"
#include "cli/output.h"
#include "leases/admission/validation.h"
#include "leases/streams/streams.h"
#include "trail/query.h"
#include "trail/recorder.h"

namespace tidelock::cli {
namespace {

class ClusterSource final : public trail::Source {
 public:
  ClusterSource(const ClientOptions& options, std::string prefix)
      : engine_(start(api::read_setup(options))), prefix_(std::move(prefix)) {}

  Result<leases::Actions> actions(std::uint64_t after) override {
    return api::plain_call<leases::Actions>(*engine_, leases::Request(leases::ListActions{after}))
        .wait();
  }

  Result<leases::Actions> older_actions(std::uint64_t after) override {
    const leases::Request request = leases::ListOlderActions{after};
    Result<leases::Actions> page = api::plain_call<leases::Actions>(*engine_, request).wait();
    // Only a server that does not know this request can find it invalid.
    if (!page && page.failure().code == Failure::Code::kInvalid) return leases::Actions{};
    return page;
  }

  Result<Changes> changes(Revision after, bool may_wait) override {
    if (!watch_ || watch_->revision() != after) {
      Result<Watch> watch = client_.watch(prefix_, {.after = after}).wait();
      if (!watch) return watch.failure();
      watch_ = std::move(watch).value();
    }
    return watch_->next(may_wait ? 500ms : 20ms).wait();
  }

  Result<std::optional<Revision>> revision_covering(Revision through) override {
    const leases::Request request =
        leases::ReadRange{leases::Subject::kChanges, prefix_, {}, leases::position_of({through})};
    Result<leases::Piece> piece = api::plain_call<leases::Piece>(*engine_, request).wait();
    if (!piece) return piece.failure();
    return piece->more ? std::nullopt : std::optional(piece->newest.value);
  }

  Result<Page> names(const std::string& after) override {
    Result<Page> page = client_.list(prefix_, after).wait();
    if (!page) return page;
    for (NameInfo& info : page->names) {
      for (bool more = info.holder_count > 1; more && !info.holders.empty();) {
        Result<NameInfo> rest = client_.get(info.name, info.holders.back().token).wait();
        if (!rest) return rest.failure();
        more = !rest->holders.empty();
        info.holders.insert(info.holders.end(), rest->holders.begin(), rest->holders.end());
      }
    }
    return page;
  }

 private:
  static std::shared_ptr<api::Engine> start(const api::Setup& setup) {
    return std::make_shared<api::Engine>(setup.config, setup.settings, setup.key, setup.sources);
  }

  std::shared_ptr<api::Engine> engine_;
  Client client_{engine_};
  std::string prefix_;
  std::optional<Watch> watch_;
};

struct Audit {
  static constexpr unsigned kMibShift = 20;

  std::string directory;
  std::string prefix;
  std::uint64_t keep_mib = trail::Retention{}.total_bytes >> kMibShift;
  std::optional<std::string> name;
  std::optional<std::string> at;
  Access access;

  void declare(CLI::App& app) {
    app.add_option("directory", directory, "Where the files are")->required();
    CLI::Option* asks =
        app.add_option("--name", name, "Record nothing, and show who has held this name")
            ->type_name("NAME");
    app.add_option("--at", at, "Only at this time, such as 03:12 or 2027-01-08T03:12:00Z")
        ->type_name("TIME")
        ->needs(asks);
    app.add_option("--prefix", prefix, "Record only the names that start with this")
        ->type_name(kPrefix)
        ->excludes(asks);
    app.add_option("--keep-mib", keep_mib, "Delete the oldest files beyond this size")
        ->check(CLI::Range(std::uint64_t{1}, std::uint64_t{1} << 30))
        ->capture_default_str()
        ->excludes(asks);
    access.declare(app);
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const std::string& subject = name ? *name : prefix;
    const leases::Problem problem = leases::find_problem(leases::Request(leases::Get{subject}), {});
    if (problem && (name || !prefix.empty())) throw Error("{}", *problem);
    return name ? show(options, *name) : record(options);
  }

  [[nodiscard]] Exit record(const Options& options) const {
    Doorbell doorbell;
    ClusterSource source(access.client_options(options), prefix);
    const std::uint64_t keep = keep_mib << kMibShift;
    trail::Recorder recorder(source, directory, prefix,
                             {std::min(trail::Retention{}.file_bytes, keep / 16), keep});
    const bool is_new = trail::file_numbers(directory).empty();
    bool is_announced = false;
    std::optional<Failure::Code> trouble;
    while (!doorbell.wait(net::now() + (trouble ? 200ms : 0ms))) {
      const std::uint64_t gaps = recorder.gaps();
      const std::optional<Failure> failure = recorder.step();
      if (recorder.gaps() > gaps)
        warn("tidelock: the cluster no longer has what came next; the gap is marked\n");
      // A refusal at a trail's start is a mistake. A later one can pass, as when `accept-loss` has
      // suspended the key, and an exit would leave the rest unrecorded.
      if (failure && is_new && !is_announced && failure->code != Failure::Code::kNotExecuted) {
        recorder.finish();
        return report(options, *failure);
      }
      if (failure && failure->code != trouble)
        warn("tidelock: {}; still trying\n", failure->message);
      trouble = failure ? std::optional(failure->code) : std::nullopt;
      if (recorder.caught_up() && !std::exchange(is_announced, true)) {
        print(options, {{"revision", recorder.progress().revision}, {"recording", directory}});
      }
    }
    recorder.finish();
    return Exit::kDone;
  }

  [[nodiscard]] Exit show(const Options& options, const std::string& subject) const {
    const WallTime now = std::chrono::floor<Millis>(std::chrono::system_clock::now());
    const std::optional time = at ? trail::parse_time(*at, now) : std::nullopt;
    if (at && !time)
      throw Error("--at must be like 03:12, \"2027-01-08 03:12:30\" or 2027-01-08T03:12:30Z");
    const trail::NameHistory history = trail::history_of(directory, subject);
    const std::vector tenures = time ? history.at(*time) : history.tenures;
    std::vector<std::string> spans;
    spans.reserve(history.covered.size());
    for (const auto& [from, to] : history.covered) {
      spans.push_back(leases::time_text(from) + "/" + leases::time_text(to));
    }
    const std::string covered =
        spans.empty() ? "nothing" : fmt::format("{}", fmt::join(spans, ","));
    const bool is_complete = time ? history.covers(*time) : history.is_complete();
    Json head{{"name", subject}, {"holder_count", tenures.size()}};
    head.update(time ? Json{{"at", leases::time_text(*time)}} : Json{{"covered", covered}});
    head["complete"] = is_complete;
    print(options, head);
    for (const trail::Tenure& tenure : tenures) print(options, tenure.json());
    if (is_complete) return Exit::kDone;
    warn("tidelock: the files may not name everybody who held the name{}; they cover {}\n",
         time ? " at that time" : "", covered);
    return time || tenures.empty() ? Exit::kRefused : Exit::kDone;
  }
};

}  // namespace

void add_audit(Commands& commands) {
  commands.add<Audit>("audit", "Record all changes and operators' actions, or ask who held a name");
}

}  // namespace tidelock::cli
