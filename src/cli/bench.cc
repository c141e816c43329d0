// `tidelock bench`, `bench-merge` and `bench-draw`.
#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "bench/history/json_lines.h"
#include "bench/history/output_file.h"
#include "bench/report/report.h"
#include "bench/report/timeline_svg.h"
#include "bench/run/run.h"
#include "cli/commands.h"
#include "net/entropy.h"

namespace tidelock::cli {
namespace {

namespace fs = std::filesystem;

// What both commands make of a report.
struct Outputs {
  fs::path history;
  fs::path timeline;

  void declare(CLI::App& app) {
    app.add_option("--history", history, "Write what each client sent and got, as JSON lines")
        ->type_name("FILE");
    app.add_option("--timeline", timeline, "Write throughput, latency and faults for each 100 ms")
        ->type_name("FILE.svg|FILE.csv");
  }

  // A path that will not do should be refused before a long run, not after it.
  void try_paths() const {
    if (!timeline.empty() && timeline.extension() != ".svg" && timeline.extension() != ".csv") {
      throw Error("--timeline must name a file that ends in .svg or .csv");
    }
    for (const fs::path& file : {history, timeline}) {
      if (!file.empty()) bench::OutputFile{file};
    }
  }

  [[nodiscard]] Exit deliver(const bench::Report& report, bench::Clocks clocks, bool json) const {
    fmt::print("{}", report.summary());
    if (!timeline.empty()) {
      const std::string csv = report.timeline_csv();
      const bool picture = timeline.extension() == ".svg";
      bench::OutputFile(timeline).write(
          picture ? bench::timeline_svg(csv, report.plan.workload.name) : csv);
    }
    if (!history.empty())
      write_json_lines(report.recording, report.plan, clocks.uncertainty, history);
    if (json) fmt::print("{}\n", report.json());
    return report.findings.violations() == 0 ? Exit::kDone : Exit::kRefused;
  }
};

std::string read_text(const fs::path& file) {
  const std::ifstream stream(file);
  if (!stream) throw Error("cannot read {}: {}", file.string(), net::last_error());
  std::ostringstream text;
  text << stream.rdbuf();
  return text.str();
}

struct Bench {
  fs::path file;
  std::optional<std::uint64_t> seed;
  double rate_factor = 1;
  std::optional<std::uint32_t> workers;
  Outputs outputs;
  fs::path folder;
  const CLI::Option* config = nullptr;
  std::pair<std::uint32_t, std::uint32_t> share{1, 1};
  std::optional<double> start_at;
  fs::path save;

  void declare(CLI::App& app) {
    app.add_option("file", file, "The workload; see bench/workloads/README.md")->required();
    auto* repeat = app.add_option("--seed", seed, "Repeat the run that printed this seed");
    app.add_option("--rate-factor", rate_factor, "Scale all rates")->check(CLI::Range(1e-6, 1e3));
    app.add_option("--workers", workers, "Load processes; more if the sockets need them")
        ->check(CLI::Range(1, 256));
    outputs.declare(app);
    auto* existing = app.get_option("--config")->envname("")->default_str("");
    config = existing->description("Drive this existing cluster instead of starting one");
    app.add_option("--folder", folder, "Keep the cluster's data and logs here")
        ->type_name("FOLDER")
        ->excludes(existing);
    auto* start = app.add_option("--start-at", start_at, "When the measured time begins")
                      ->type_name("UNIX_SECONDS")
                      ->check(CLI::Range(0.0, 9e9))
                      ->needs(existing);
    auto* saving = app.add_option("--save", save, "Write the recording, for bench-merge")
                       ->type_name("FILE")
                       ->needs(existing);
    app.add_option("--share", share, "Be load machine I of N, all with one seed and start")
        ->type_name("I/N")
        ->delimiter('/')
        ->check(CLI::Range(1, 1000))
        ->needs(repeat, start, saving);
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const bool existing = config->count() > 0;
    if (share.first > share.second) throw Error("--share I/N needs I from 1 to N");
    if (share.second > 1 && !(outputs.history.empty() && outputs.timeline.empty())) {
      throw Error("with --share, give --history and --timeline to bench-merge");
    }
    const auto run_id = start_at ? static_cast<std::uint64_t>(*start_at) : net::system_entropy();
    bench::Plan plan({.workload = read_text(file),
                      .seed = seed.value_or(net::system_entropy() >> 16),
                      .rate_factor = rate_factor,
                      .tag = existing ? fmt::format("{:06x}/", run_id % (1 << 24)) : ""},
                     file);
    plan.workers = workers;
    outputs.try_paths();
    if (!save.empty()) bench::OutputFile{save};
    fmt::print("workload    {}, seed {}\n", plan.workload.name, plan.recipe.seed);
    std::fflush(stdout);

    const bench::Run run = existing ? drive(plan, options.load_config()) : host(plan);
    fmt::print("setup       {:.1f} s\n", bench::in_seconds(run.setup));
    if (!save.empty()) bench::save(run.recording, save);
    if (share.second > 1) {
      fmt::print("saved       one share cannot be checked alone; run `tidelock bench-merge`\n");
      if (options.json) fmt::print("{{\"share\":{},\"of\":{}}}\n", share.first, share.second);
      return Exit::kDone;
    }
    return outputs.deliver(bench::Report(plan, run.recording, {}, run.servers), {}, options.json);
  }

  [[nodiscard]] bench::Run drive(const bench::Plan& plan, const config::Config& cluster) const {
    fmt::print(
        "cluster     not the bench's own: [network], [junk] and faults of servers are left to "
        "you\n");
    std::optional<std::chrono::system_clock::time_point> start;
    if (start_at) start.emplace(bench::from_seconds(*start_at));
    return run_on_existing_cluster(plan, cluster, {share.first - 1, share.second}, start);
  }

  [[nodiscard]] bench::Run host(const bench::Plan& plan) const {
    if (!folder.empty()) return run_on_own_cluster(plan, fs::absolute(folder));
    const auto remove = [](const fs::path* path) { fs::remove_all(*path); };
    const fs::path scratch =
        bench::scratch_folder() / fmt::format("tidelock-bench-{:x}", net::system_entropy());
    const std::unique_ptr<const fs::path, decltype(remove)> remover(&scratch, remove);
    return run_on_own_cluster(plan, scratch);
  }
};

struct BenchMerge {
  std::vector<fs::path> files;
  double uncertainty_ms = 0;
  Outputs outputs;

  void declare(CLI::App& app) {
    app.add_option("files", files, "What each load machine wrote with --save")->required();
    app.add_option("--clock-uncertainty-ms", uncertainty_ms,
                   "The most that any two of their clocks differed during the run")
        ->check(CLI::Range(0.0, 60e3))
        ->required();
    outputs.declare(app);
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const bench::Recording recording = bench::merge(files);
    const bench::Plan plan(recording.facts.recipe, files.front());
    outputs.try_paths();
    fmt::print("workload    {}, seed {}, from {} machines with clocks within {} ms\n",
               plan.workload.name, plan.recipe.seed, files.size(), uncertainty_ms);
    const bench::Clocks clocks{bench::from_seconds(uncertainty_ms / 1e3)};
    return outputs.deliver(bench::Report(plan, recording, clocks), clocks, options.json);
  }
};

struct BenchDraw {
  fs::path file;
  std::string title;

  void declare(CLI::App& app) {
    app.add_option("file", file, "What --timeline wrote as CSV, or some of its rows")->required();
    app.add_option("--title", title, "Instead of the file's name");
  }

  [[nodiscard]] Exit run(const Options& /*options*/) const {
    fmt::print("{}",
               bench::timeline_svg(read_text(file), title.empty() ? file.stem().string() : title));
    return Exit::kDone;
  }
};

}  // namespace

void add_bench(Commands& commands) {
  commands.add<Bench>("bench", "Run a workload, check every answer, and report the figures");
  commands.add<BenchMerge>("bench-merge", "Check and report a run from several load machines");
  commands.add<BenchDraw>("bench-draw", "Print a saved timeline as SVG");
}

}  // namespace tidelock::cli
